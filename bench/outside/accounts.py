"""The promises about budget. Spend is worked out by the manual's rule, and compared with the balances."""

import json
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from typing import Any

import world
from cluster import SHARDS
from record import LIMIT, LIMITED, Event, Record, units

Cases = Iterator[str]
SHARED_TABLES = 2147483647  # the user who buys them


def days(span: Event) -> range:
    return range(world.day(span["from"]), world.day(span["to"]) + 1)


def shard_of(day: int) -> int:
    return day // 28 % SHARDS


def parts(charge: Event) -> Iterator[tuple[int, int]]:
    """Each day of a charge or a receipt's release, and what it pays."""
    own, cost, wide = days(charge), units(charge["cost"]), units(charge.get("wide", {}).get("cost", 0))
    return ((day, cost if day in own else wide) for day in days(charge.get("wide", charge)))


class Spend:
    """A day's base, and its counters for each column and fold."""

    def __init__(self) -> None:
        self.base = 0
        self.counters: dict[Any, Counter[int]] = defaultdict(Counter)

    def add(self, cost: int, piece: Event | None = None, fold: int = 0) -> None:
        sliced = units(piece["cost"]) if piece else 0
        self.base += cost - sliced
        for first, last in piece["values"] if piece else ():
            for value in range(first, last + 1):
                self.counters[piece["column"], fold][value] += sliced

    def total(self) -> int:
        return self.base + sum(max(counter.values()) for counter in self.counters.values())


class Export:
    def __init__(self, lines: list[Event]) -> None:
        self.changes = [line for line in lines if line["type"] == "change"]
        self.holds = [line for line in lines if line["type"] == "hold"]
        self.blocks = {world.day(line["day"]): line for line in lines if line["type"] == "block"}
        self.logs: dict[int, list[Event]] = {}
        for line in lines:
            if line["type"] == "shard":
                log = self.logs[line["shard"]] = []
            elif line["type"] == "charge":
                log.append(line)
        self.folds = defaultdict(list)
        for load in self.changes:
            if load["kind"] == "load" and load["dataset"] == lines[0]["dataset"]:
                for day in range(world.FIRST, world.LAST + 1) if load.get("folds_all") else days(load):
                    self.folds[day].append(load)

    def charges(self) -> Iterator[tuple[int, Event]]:
        return ((shard, charge) for shard, log in self.logs.items() for charge in log)

    def number_of(self, user: str) -> int:
        return 1 + [c["user"] for c in self.changes if c["kind"] in ("found", "add_user")].index(user)

    def spend(self, charges: Iterable[tuple[int, Event]]) -> Counter[int]:
        accounts = Accounts(self)
        for shard, charge in charges:
            accounts.add(shard, charge)
        return Counter({day: spend.total() for day, spend in accounts.days.items()})


class Accounts:
    """Each day's spend, from some of an export's charges."""

    def __init__(self, export: Export) -> None:
        self.folds = export.folds
        self.days: dict[int, Spend] = defaultdict(Spend)

    def add(self, shard: int, charge: Event) -> None:
        piece, own = None if charge.get("on_base") else charge.get("slice"), days(charge)
        for day, cost in parts(charge):
            if shard_of(day) != shard:
                continue
            if piece and day in own:
                loads = (load for load in self.folds[day] if piece["column"] not in load.get("spares", ()))
                self.days[day].add(cost, piece, sum(load["version"] <= charge["version"] for load in loads))
            else:
                self.days[day].add(cost)

    def total(self, day: int) -> int:
        return self.days[day].total()


def exports(
    record: Record, stages: tuple[str, ...] = ("settled", "restored")
) -> Iterator[tuple[str, str, Export]]:
    for dataset in world.CAPS:
        for stage in stages:
            if lines := record.files[f"{dataset}.{stage}"]:
                yield dataset, stage, Export(lines)


def releases(record: Record, dataset: str) -> Iterator[tuple[Event, Event]]:
    for end in record.paid.values():
        if (release := end["reply"]["receipt"]["release"])["dataset"] == dataset:
            yield end, release


def over_cap(record: Record) -> Cases:
    caps = {
        "exact": units(10**6) // world.DAYS_PER_YEAR,
        "real": units("1.354061173917") // world.DAYS_PER_YEAR,
    }
    for balance in record.of("balance"):
        for block in balance["blocks"]:
            used, cap = block["held"] + block["spent"], caps[balance["dataset"]]
            if not used <= block["unlocked"] <= block["cap"] == cap or block["wide"] > cap // 2:
                yield f"{balance['dataset']} at {balance['time']}: {block}"


def _in_order(balances: list[Event], others: Iterable[Event]) -> Iterator[tuple[bool, Event]]:
    """Balances as they were asked for, each marked True, among other events as they ended."""
    moments = [(b["sent"], True, b) for b in balances] + [(event["time"], False, event) for event in others]
    return (moment[1:] for moment in sorted(moments, key=lambda moment: moment[0]))


def spend_fell(record: Record) -> Cases:
    most: Counter[tuple[str, int]] = Counter()
    for asked, balance in _in_order(record.of("balance"), record.of("balance")):
        for block in balance["blocks"]:
            key = balance["dataset"], block["day"]
            if not asked:
                most[key] = max(most[key], block["spent"])
            elif block["spent"] < most[key]:
                yield f"{key} had spent {most[key]}, and at {balance['time']}: {block}"


def released_uncharged(record: Record) -> Cases:
    """A balance shows at least what earlier answers come to, had no load folded their slices."""
    for dataset in world.CAPS:
        spend: dict[int, Spend] = defaultdict(Spend)
        balances = [balance for balance in record.of("balance") if balance["dataset"] == dataset]
        for asked, event in _in_order(balances, (end for end, _ in releases(record, dataset))):
            if not asked:
                release = event["reply"]["receipt"]["release"]
                own = days(release)
                for day, cost in parts(release):
                    spend[day].add(cost, release.get("slice") if day in own else None)
                continue
            for block in event["blocks"]:
                if block["spent"] + block["held"] < (due := spend[block["day"]].total()):
                    yield f"{dataset} owes {due}, and node {event['node'] + 1} at {event['time']}: {block}"


def charges_differ(record: Record) -> Cases:
    """Each paid answer has one charge on each of its shards. Nothing else is charged or held."""

    def name(charge: Event) -> tuple[int, ...]:
        """A job on one shard has no sequence."""
        return charge["home"], charge["term"], charge["sequence"] or -id(charge)

    def terms(charge: Event) -> list[Any]:
        return [charge.get(field) for field in ("from", "to", "cost", "wide", "slice")]

    for dataset, stage, export in exports(record):
        yield from (f"{dataset} still holds {hold}" for hold in export.holds)
        projects = {
            c["project"]["name"]: c["version"] for c in export.changes if c["kind"] == "create_project"
        }
        unclaimed = defaultdict(list)
        for shard, charge in export.charges():
            if charge["analyst"] != SHARED_TABLES:
                unclaimed[name(charge)].append((shard, charge))
        for end, release in releases(record, dataset):
            receipt = end["reply"]["receipt"]
            log, place = export.logs[receipt["charge"]["shard"]], receipt["charge"]["charges"]
            if place > len(log) or (home := log[place - 1]).get("job") != end["id"]:
                yield f"{end['id']} has no charge when {stage}"
                continue
            found = unclaimed.pop(name(home), [])
            due = [*terms(release), projects.get(receipt["request"].get("project"))]
            shards = sorted({shard_of(day) for day in days(release.get("wide", release))})
            if [(shard, [*terms(c), c.get("project")]) for shard, c in found] != [(s, due) for s in shards]:
                yield f"{end['id']} owes {due} on {shards}, and has {found} when {stage}"
        yield from (f"no answer for {found} when {stage}" for found in unclaimed.values())


def spend_differs(record: Record) -> Cases:
    """Each day has spent just what its charges come to, so no restore has cost or returned anything."""
    for dataset, stage, export in exports(record):
        due = export.spend(export.charges())
        shown = [(day, units(block["spent"])) for day, block in export.blocks.items()]
        for balance in record.of("balance"):
            if (balance["dataset"], balance.get("stage")) == (dataset, stage):
                shown += [(block["day"], block["spent"] + block["held"]) for block in balance["blocks"]]
        for day, spent in [*shown, *((day, 0) for day in due if day not in export.blocks)]:
            if spent != due[day]:
                yield f"{dataset} {world.date(day)} shows {spent} when {stage}, and its charges {due[day]}"


def over_reserve(record: Record) -> Cases:
    """A project has left just its reserve less its answers, and others never take what is reserved."""
    spent: dict[str, Counter[int]] = defaultdict(Counter)
    wide: dict[str, Counter[int]] = defaultdict(Counter)
    for end in record.paid.values():
        release, request = (end["reply"]["receipt"][part] for part in ("release", "request"))
        if name := request.get("project"):
            spent[name].update(dict(parts(release)))
            if part := release.get("wide"):
                wide[name].update(dict.fromkeys(days(part), units(part["cost"])))
    for event in record.of("project"):
        name, shown = event["name"], json.loads(event["shown"], parse_float=str)
        around = shown.get("wide") or shown | {"cost": 0}
        own, rho, wide_rho = days(shown), units(shown["rho"]), units(around["cost"])
        left = {day: (rho if day in own else wide_rho) - spent[name][day] for day in days(around)}
        if min(left.values()) < 0 or max(wide[name].values(), default=0) > wide_rho:
            yield f"{name} has passed its reserve"
        for run in shown.get("left", []) if shown["state"] == "open" else ():
            if any(left[day] != units(run["rho"]) for day in days(run)):
                yield f"{name} shows {run}, and its answers leave {left[days(run)[0]]}"
    for balance in record.of("balance"):
        for block in balance["blocks"]:
            if block["spent"] + block["held"] + block["reserved"] > block["cap"]:
                yield f"{balance['dataset']} at {balance['time']} can't keep its reserves: {block}"


def over_limit(record: Record) -> Cases:
    for _, _, export in exports(record, ("restored",)):
        limited = export.number_of(LIMITED)
        own = (pair for pair in export.charges() if pair[1]["analyst"] == limited)
        if (most := max(export.spend(own).values(), default=0)) > units(LIMIT):
            yield f"{LIMITED} has spent {most} on a day"
