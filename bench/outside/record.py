"""A round's record, arranged for the rules."""

import json
from collections import defaultdict
from decimal import Decimal
from functools import cache, cached_property
from pathlib import Path
from typing import Any

Event = dict[str, Any]
Job = tuple[str, str]  # the user and the ID
LIMITED, LIMIT = "real3", "0.002"  # an analyst, and the most that they may spend on a day


def units(rho: Any) -> int:
    """An amount in its last decimal place."""
    return int(Decimal(str(rho)) * 10**12)


@cache
def final_state(status: int, text: str) -> str | None:
    if status not in (200, 410, 422):
        return None
    reply = json.loads(text)
    return reply["state"] if "id" in reply else None


def lines(path: Path) -> list[Event]:
    return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []


class Record:
    def __init__(self, events: list[Event], files: dict[str, list[Event]]) -> None:
        self.events, self.files = events, files
        self._kinds: dict[str, list[Event]] = {}

    @classmethod
    def read(cls, folder: Path) -> "Record":
        names = ["security.log", "exact.settled", "real.settled", "exact.restored", "real.restored"]
        return cls(lines(folder / "record.jsonl"), {name: lines(folder / name) for name in names})

    def of(self, kind: str) -> list[Event]:
        if kind not in self._kinds:
            self._kinds[kind] = [event for event in self.events if event["event"] == kind]
        return self._kinds[kind]

    @cached_property
    def asked(self) -> dict[Job, Event]:
        return {(job["user"], job["id"]): job for job in self.of("job")}

    @cached_property
    def calls(self) -> dict[Job, list[Event]]:
        """Each job's calls, in the order of their replies, each with any final state that it gave."""
        calls = defaultdict(list)
        for call in self.of("call"):
            calls[call["user"], call["id"]].append(
                call | {"state": final_state(call["status"], call["text"])}
            )
        return calls

    @cached_property
    def ends(self) -> dict[Job, Event]:
        """The first call that gave each job's final state, with the reply."""
        first = {
            job: next((call for call in calls if call["state"]), None) for job, calls in self.calls.items()
        }
        return {job: call | {"reply": json.loads(call["text"])} for job, call in first.items() if call}

    @cached_property
    def answers(self) -> dict[Job, Event]:
        return {job: end for job, end in self.ends.items() if end["state"] == "answered"}

    @cached_property
    def paid(self) -> dict[Job, Event]:
        return {job: end for job, end in self.answers.items() if end["reply"]["charged"]}

    @cached_property
    def prices(self) -> dict[Job, Event]:
        """What jobs that paid nothing would have paid."""
        return {(e["user"], e["id"]): json.loads(e["text"], parse_float=str) for e in self.of("price")}

    @cached_property
    def streams(self) -> dict[str, list[Event]]:
        streams = defaultdict(list)
        for change in self.of("change"):
            streams[change["stream"]].append(
                change if change["confirmed"] else change | {"time": float("inf")}
            )
        return streams

    def first_sent(self, job: Job) -> float:
        return min(call["sent"] for call in self.calls[job])

    def possible(self, stream: str, since: float, until: float) -> range:
        """How many of a stream's changes can have been in force at some moment between two others."""
        changes = self.streams[stream]
        return range(sum(c["time"] < since for c in changes), sum(c["began"] < until for c in changes) + 1)

    def excused(self, since: float, until: float) -> float:
        """The seconds between two moments in which a majority or the vault may have been away."""
        major = [episode for episode in self.of("episode") if not episode["minor"]]
        return sum(max(0, min(until, e["mended"]) - max(since, e["began"])) for e in major)

    def mended(self, moment: float) -> float:
        """That moment, or the end of the last such episode that had begun by then."""
        major = [e for e in self.of("episode") if not e["minor"] and e["began"] < moment]
        return max([moment, *(episode["mended"] for episode in major)])
