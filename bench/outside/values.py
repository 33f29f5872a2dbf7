"""Is each answer right for rows and a view that could have been in force while its job was under way?

This trusts no version in a receipt. It goes by the recorder's clock: a change binds from its confirmation,
and can bind from its beginning.
"""

import functools
import itertools
import re
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import world
from record import Event, Record

STREAMS = ("upkeep", "north", "south", "registry")
# An answer may be this many half-widths of its interval off, which is about six deviations.
TOLERANCE = 3
# A free answer may predate erasures and merges of 1% of a noisy count of patients. This allows 2%.
STALE_FAMILIES = world.FAMILIES // 50


@dataclass
class Sighting:
    """An answer, and when the client that got it began and stopped waiting."""

    user: str
    dataset: str
    asked: Event
    reply: Event
    notes: str
    since: float
    until: float
    paid: bool

    def edition(self) -> int | None:
        views = self.reply["receipt"]["request"].get("views")
        return int(re.findall(r"cost < (\d+)", views[0]["sql"])[0]) - 1000 if views else None

    def cells(self) -> dict[tuple[Any, ...], tuple[float, float]]:
        """Each group's value, and the half-width of its interval."""
        question, cells = world.QUESTIONS[self.asked["question"]], {}
        for row, intervals in zip(self.reply["rows"], self.reply["intervals"], strict=True):
            value, ends = row[question.cell], intervals[question.cell]
            half = float("inf") if None in (value, *ends) else max(value - ends[0], ends[1] - value)
            cells[tuple(row[key] for key in question.keys)] = value or 0, half
        return cells


def sightings(record: Record) -> Iterator[Sighting]:
    for job, end in record.answers.items():
        if asked := record.asked.get(job):
            reply, times = end["reply"], (record.first_sent(job), end["time"])
            yield Sighting(
                job[0], asked["dataset"], asked, reply, str(reply["notes"]), *times, job in record.paid
            )
    began: dict[str, float] = {}  # a query may join the job of an equal one, which has not ended
    for query in sorted(record.of("query"), key=lambda query: query["sent"]):
        same = f"{query['user']} {query['request']}"
        since = began.setdefault(same, query["sent"])
        if "rows" in query and (end := record.answers.get((query["user"], query["id"]))):
            paid = not query["notices"].startswith("NOTICE:  Charged rho 0:") and bool(
                end["reply"]["charged"]
            )
            times = (since if paid else query["sent"], query["time"])
            yield Sighting(
                query["user"], query["dataset"], query, end["reply"], query["notices"], *times, paid
            )


class History:
    def __init__(self, record: Record, dataset: str) -> None:
        self.record, self.streams = record, [f"{dataset}/{stream}" for stream in STREAMS]
        changes = [record.streams[stream] for stream in self.streams]
        self.states = [list(itertools.accumulate(stream, world.apply, initial={})) for stream in changes]
        self.beginnings = [change["began"] for stream in changes for change in stream]
        self.people = functools.lru_cache(64)(self._people)

    def _people(self, version: tuple[int, ...], first: str, last: str) -> list[world.Person]:
        upkeep, *loads = (states[count] for states, count in zip(self.states, version, strict=True))
        return world.people(upkeep, loads, world.day(first), world.day(last))

    def versions(self, seen: Sighting) -> list[tuple[int, ...]]:
        """Each has the number of changes of each stream that were in force together."""
        later = sorted(began + 1e-6 for began in self.beginnings if seen.since < began < seen.until)
        found: dict[tuple[int, ...], None] = {}
        for moment in [seen.since, *later]:
            choices = (
                dict.fromkeys(
                    self._read(seen, stream, n) for n in self.record.possible(stream, moment, moment)
                )
                for stream in self.streams
            )
            found |= dict.fromkeys(itertools.product(*choices))
        return list(found)

    def _read(self, seen: Sighting, stream: str, count: int) -> int:
        """Leaves out a stream's last changes while they are to nothing that the question reads."""
        request = seen.asked["request"]
        if stream.endswith("registry") and "sex" not in request["sql"]:
            return 0
        first, last, changes = (
            world.day(request["from"]),
            world.day(request["to"]),
            self.record.streams[stream],
        )
        while count and (
            changes[count - 1].get("from", first) > last or changes[count - 1].get("to", last) < first
        ):
            count -= 1
        return count

    def truth(self, seen: Sighting, version: tuple[int, ...]) -> Counter[tuple[Any, ...]]:
        request, edition = seen.asked["request"], seen.edition()
        site = seen.asked["site"] if edition is None else world.site_of(edition)
        everybody = self.people(version, request["from"], request["to"])
        return world.QUESTIONS[seen.asked["question"]].truth(everybody, site)

    def allows(self, seen: Sighting, version: tuple[int, ...]) -> bool:
        truths, cells = [self.truth(seen, version)], seen.cells()
        if not seen.paid and re.search("erased|merged", seen.notes):
            upkeep = self.states[0]
            recent = [
                n for n in range(version[0]) if len(upkeep[version[0]]) - len(upkeep[n]) <= STALE_FAMILIES
            ]
            truths += [self.truth(seen, (count, *version[1:])) for count in recent]
        for group in set(cells).union(*truths):
            value, half = cells.get(group, (0, 0))
            slack, counts = TOLERANCE * half + 2, [truth[group] for truth in truths]
            if not min(counts) - slack <= value <= max(counts) + slack:
                return False
        return True


def _countable(record: Record) -> Iterator[tuple[Sighting, History]]:
    histories = {dataset: History(record, dataset) for dataset in world.CAPS}
    for seen in sightings(record):
        if world.QUESTIONS[seen.asked["question"]].groups:
            yield seen, histories[seen.dataset]


def wrong_value(record: Record) -> Iterator[str]:
    for seen, history in _countable(record):
        versions = history.versions(seen)
        if not any(history.allows(seen, version) for version in versions):
            truth = dict(history.truth(seen, versions[0]))
            yield f"{seen.reply['id']} (paid: {seen.paid}) has {seen.cells()}, not {truth} at {versions[:4]}"


def intervals_miss(record: Record) -> Iterator[str]:
    """Under the real cap, where the rows at a charge are certain, about 95% of intervals hold the truth."""
    held = Counter[bool]()
    for seen, history in _countable(record):
        if seen.dataset == "real" and seen.paid and seen.asked["event"] == "job":
            versions = history.versions(seen)
            if len(versions) == 1:
                truth = history.truth(seen, versions[0])
                held.update(
                    abs(value - truth[group]) <= half for group, (value, half) in seen.cells().items()
                )
    if held[False] > 0.05 * held.total() + held.total() ** 0.5 + 2:
        yield f"{held[False]} of {held.total()} intervals miss"


def false_certainty(record: Record) -> Iterator[str]:
    """Under the real cap, a count's noise is of several patients. So no noisy cell can be certain."""
    for seen in sightings(record):
        for intervals in seen.reply["intervals"] if seen.dataset == "real" else ():
            for column, ends in zip(seen.reply["columns"], intervals, strict=True):
                if ends and None not in ends and ends[0] >= ends[1]:
                    yield f"{seen.reply['id']} gives {column} the interval {ends}"


def wrong_view(record: Record) -> Iterator[str]:
    for seen in sightings(record):
        request, edition = seen.asked["request"], seen.edition()
        if re.search(r"\b(mine|ours)\b", request["sql"]):
            stream = f"{seen.dataset}/view/{request.get('project', seen.user)}"
            editions = [0, *(change["edition"] for change in record.streams[stream])]
            allowed = [editions[count] for count in record.possible(stream, seen.since, seen.until)]
            if edition not in allowed:
                yield f"{seen.reply['id']} read edition {edition} of its view, and not one of {allowed}"
