"""Promise 5: a job that fits is neither refused nor kept waiting for five minutes.

A job fits if every day that it would be charged on has room, by the charges in the ledger's export.
With a wide charge, those are the days within a year of its own, and the patient share must have room too.
"""

import datetime
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

import world
from accounts import Accounts, Cases, Export, days, exports, parts, shard_of
from record import LIMIT, LIMITED, Event, Job, Record, units

PROMISED_SECONDS, HOLD_SECONDS = 300, 30
RETURN_SECONDS = 60  # by then every shard has what an ended project left
AROUND = 364  # the days on each side that a wide charge reaches


@dataclass
class Denial:
    """A job that was refused or left waiting, which is right only if it did not fit."""

    job: Job
    what: str
    since: float  # what was reserved or locked only before this was not in its way
    until: float  # nor was a charge that was made after this
    needs_unlocked: bool = False  # or else the whole cap was open to it


def _seconds(text: str) -> float:
    return datetime.datetime.fromisoformat(text).timestamp()


class Budgets:
    """What a dataset's charges have taken up to some moment: from each project, and from the rest."""

    def __init__(self, record: Record, dataset: str, export: Export) -> None:
        self.balances = [balance for balance in record.of("balance") if balance["dataset"] == dataset]
        self.cap = units(next(iter(export.blocks.values()))["cap"])
        created = [c for c in export.changes if c["kind"] == "create_project" and c["dataset"] == dataset]
        ends = {c["project"]["name"]: c["time"] for c in export.changes if c["kind"] == "end_project"}
        self.projects = {change["project"]["name"]: change for change in created}
        self.ended = {name: _seconds(time) for name, time in ends.items()}
        self.names = {change["version"]: name for name, change in self.projects.items()}
        self.limited = export.number_of(LIMITED)
        self.later = sorted(export.charges(), key=lambda pair: -pair[1]["millis"])
        self.spent: dict[str, Accounts] = defaultdict(lambda: Accounts(export))  # "" is no project
        self.wide: dict[str, Counter[int]] = defaultdict(Counter)
        self.spent_by_limited = Accounts(export)

    def advance(self, until: float) -> None:
        while self.later and self.later[-1][1]["millis"] <= until * 1000:
            shard, charge = self.later.pop()
            name = self.names.get(charge.get("project"), "")
            self.spent[name].add(shard, charge)
            if charge["analyst"] == self.limited:
                self.spent_by_limited.add(shard, charge)
            if wide := charge.get("wide"):
                own = (day for day in days(wide) if shard_of(day) == shard)
                self.wide[name].update(dict.fromkeys(own, units(wide["cost"])))

    def _reserve(self, name: str, day: int) -> tuple[int, int]:
        """What a project may spend on a day, and how much of that in wide charges."""
        own, project = days(self.projects[name]), self.projects[name]["project"]
        wide = units(project.get("wide_rho", 0))
        if day in own:
            return units(project["rho"]), wide
        return (wide, wide) if own[0] - AROUND <= day <= own[-1] + AROUND else (0, 0)

    def _taken(self, name: str, day: int) -> tuple[int, int]:
        return self.spent[name].total(day), self.wide[name][day]

    def _room(self, denial: Denial, project: str, day: int) -> tuple[int, int]:
        """What a day had left for the job: in all, and for a wide charge."""
        if project:
            (most, most_wide), gone = self._reserve(project, day), [self._taken(project, day)]
        else:
            most, most_wide, gone = self.cap, self.cap // 2, [self._taken("", day)]
            for name, change in self.projects.items():
                returned = self.ended.get(name, math.inf) + RETURN_SECONDS < denial.since
                held = not returned and _seconds(change["time"]) < denial.until
                gone.append(self._reserve(name, day) if held else self._taken(name, day))
        return most - sum(spent for spent, _ in gone), most_wide - sum(wide for _, wide in gone)

    def _locked(self, moment: float) -> dict[int, int]:
        """The most that each loaded day had locked, by the balances that were read before."""
        locked = dict.fromkeys(range(world.FIRST, world.LAST + 1), self.cap)
        for balance in (balance for balance in self.balances if balance["time"] < moment):
            locked |= {block["day"]: self.cap - block["unlocked"] for block in balance["blocks"]}
        newest = max(block["day"] for balance in self.balances for block in balance["blocks"])
        return {day: amount for day, amount in locked.items() if day <= newest}

    def fits(self, denial: Denial, project: str, price: Event) -> bool:
        locked = self._locked(denial.since) if denial.needs_unlocked and not project else {}
        wide = units(price.get("wide", {}).get("cost", 0))
        for day, cost in parts(price):
            room, wide_room = self._room(denial, project, day)
            if cost > room - locked.get(day, 0) or (wide and wide > wide_room):
                return False
            if denial.job[0] == LIMITED and self.spent_by_limited.total(day) + cost > units(LIMIT):
                return False
        return True


def _waited(record: Record, export: Export, job: Job) -> tuple[float, float]:
    """The first and the last moment at which a job was surely in the queue."""
    told = [call for call in record.calls[job] if call["status"] == 202]
    first, last = min(call["time"] for call in told), max(call["sent"] for call in told)
    if job in record.paid:
        place = record.paid[job]["reply"]["receipt"]["charge"]
        last = max(last, export.logs[place["shard"]][place["charges"] - 1]["millis"] / 1000)
    return first, last


def denials(record: Record, dataset: str, export: Export) -> Iterator[Denial]:
    settled = record.of("stage")[0]["time"]  # all budget was unlocked 20 seconds before
    for job, end in record.ends.items():
        if record.asked.get(job, {}).get("dataset") != dataset:
            continue
        if end["state"] == "refused" and "not_in_project" not in end["text"]:
            until = record.mended(end["time"]) + HOLD_SECONDS
            yield Denial(job, f"got {end['text']}", record.first_sent(job), until)
        if any(call["status"] == 202 for call in record.calls[job]):
            first, last = _waited(record, export, job)
            allowed = PROMISED_SECONDS + record.excused(first, last)
            if last > settled:
                yield Denial(job, "still waited when all was unlocked", settled, math.inf)
            elif last - first > allowed:
                until = record.mended(last) + HOLD_SECONDS
                yield Denial(job, f"waited {last - first:.0f} s", last - allowed, until, dataset == "real")


def price_of(record: Record, job: Job) -> Event | None:
    """A job's days, its cost and any wide part, in the form of a charge."""
    if job in record.paid:
        return record.paid[job]["reply"]["receipt"]["release"]
    request = record.asked[job]["request"]
    return record.prices.get(job) and record.prices[job] | {"from": request["from"], "to": request["to"]}


def _overpriced(asked: Event, price: Event) -> bool:
    """A price that the manual does not allow would excuse any refusal."""
    request, own = asked["request"], days(price)
    if units(price["cost"]) > units(request["rho"]):
        return True
    if not (wide := price.get("wide")):
        return False
    daily = request.get("daily") or world.QUESTIONS[asked["question"]].counts_rows
    dearer = 4 * units(wide["cost"]) * len(days(wide)) > units(request["rho"]) * len(own)
    return daily or dearer or days(wide) != range(own[0] - AROUND, own[-1] + AROUND + 1)


def starved(record: Record) -> Cases:
    for dataset, _, export in exports(record, ("settled",)):
        budgets = Budgets(record, dataset, export)
        for denial in sorted(denials(record, dataset, export), key=lambda denial: denial.until):
            budgets.advance(denial.until)
            asked, price = record.asked[denial.job], price_of(record, denial.job)
            if not price or _overpriced(asked, price):
                yield f"{denial.job} asked for {asked['request']}, and its price is {price}"
            elif budgets.fits(denial, asked["request"].get("project", ""), price):
                yield f"{denial.job} had room for {price}, and {denial.what}"


def summary(record: Record) -> str:
    prices = [
        price_of(record, denial.job) or {}
        for dataset, _, export in exports(record, ("settled",))
        for denial in denials(record, dataset, export)
    ]
    return f"Refusals and long waits judged: {len(prices)}, of which wide: {sum('wide' in p for p in prices)}"
