"""The promises as rules on deep.py's record, and frauds that each rule must notice.

All times are the recorder's. No clock of a promise is stopped: a late hold or job is always reported.
"""

import itertools
import json
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from decimal import Decimal
from functools import cached_property
from pathlib import Path
from typing import Any

import patients
from patients import Cells, Rows, day
from traffic import final

Event = dict[str, Any]
Cases = Iterator[str]
OUTAGES = ("vault_killed", "vault_paused")
CONFLICT = json.dumps({"reason": {"code": "id_reused", "message": "doctored"}})


def units(rho: Any) -> int:
    return int(Decimal(str(rho)) * 10**12)


def cap_of(dataset: str) -> int:
    """A table of spans adds two days to a patient's year."""
    return units(patients.CAPS[dataset]) // (patients.DAYS_PER_YEAR + 2 * (dataset == "exact"))


class Record:
    def __init__(self, events: list[Event]) -> None:
        self.events = events
        self.of: dict[str, list[Event]] = defaultdict(list)
        self.calls: dict[str, list[Event]] = defaultdict(list)
        self.streams: dict[str, list[Event]] = defaultdict(list)
        for event in events:
            self.of[event["event"]].append(event)
        for call in self.of["call"]:
            self.calls[call["id"]].append(call | {"state": final(call["status"], call["text"])})
        for change in self.of["change"]:
            self.streams[change["stream"]].append(change)
        self.jobs = {job["id"]: job for job in self.of["job"]}
        self.start: float = self.of["start"][0]["time"]
        self.allowance: str = self.of["start"][0]["allowance"]
        self.stages = {stage["name"]: stage["time"] for stage in self.of["stage"]}

    @classmethod
    def read(cls, folder: Path) -> "Record":
        return cls([json.loads(line) for line in (folder / "record.jsonl").read_text().splitlines()])

    @cached_property
    def ends(self) -> dict[str, Event]:
        """The first call that gave each job's final state."""
        first = (next((call for call in calls if call["state"]), None) for calls in self.calls.values())
        return {call["id"]: call | {"reply": json.loads(call["text"])} for call in first if call}

    @cached_property
    def answers(self) -> dict[str, Event]:
        return {job: end for job, end in self.ends.items() if end["state"] == "answered"}

    @cached_property
    def namesakes(self) -> dict[str, list[str]]:
        """The other requests that were sent under each job's ID."""
        named = defaultdict(list)
        for job in self.calls:
            named[self.jobs[job]["name"]].append(job)
        return {job: [other for other in jobs if other != job] for jobs in named.values() for job in jobs}

    def sent(self, job: str) -> float:
        return float(min(call["sent"] for call in self.calls[job]))

    def days(self, job: str) -> range:
        request = self.jobs[job]["request"]
        return range(day(request["from"]), day(request["to"]) + 1)

    def possible(self, stream: str, since: float, until: float) -> range:
        """How many of a stream's changes can have been in force at some moment between two others."""
        changes = self.streams[stream]
        sure = max((n + 1 for n, c in enumerate(changes) if c["confirmed"] and c["time"] < since), default=0)
        return range(sure, sum(change["began"] < until for change in changes) + 1)

    def allowed(self, since: float, until: float) -> set[bool]:
        states = [True, *(change["allowed"] for change in self.streams["access"])]
        return {states[count] for count in self.possible("access", since, until)}

    def outages(self) -> list[Event]:
        return [fault["detail"] for fault in self.of["fault"] if fault["name"] in OUTAGES]

    def during(self, since: float, until: float) -> str:
        faults = [
            f for f in self.of["fault"] if f["began"] < until and since < f["time"] and f["name"] != "calm"
        ]
        names = [f"{f['name']} {f['began'] - self.start:.0f}-{f['time'] - self.start:.0f}" for f in faults]
        return f"from {since - self.start:.0f} to {until - self.start:.0f} s, beside {names}"


def unfinished(record: Record) -> Cases:
    yield from (problem["what"] for problem in record.of["problem"])
    if not record.of["finished"]:
        yield "the run did not finish"
    else:
        for job, others in record.namesakes.items():
            # A fault can leave both requests with 409, as api.md says.
            was_cut_short = any(record.calls[one][0]["status"] in (0, 503) for one in [job, *others])
            has_rival = was_cut_short or any(other in record.ends for other in others)
            lost_its_id = record.calls[job][-1]["status"] == 409 and has_rival
            if job not in record.ends and not lost_its_id:
                yield f"{job} never ended: {record.calls[job][-1]['text']}"


def verdict(record: Record) -> Cases:
    yield from (f"{v['what']}: {v['said']}" for v in record.of["verdict"] if v["code"])


def retry_differs(record: Record) -> Cases:
    for job, end in record.ends.items():
        for call in record.calls[job]:
            other = call["state"] and call["state"] != end["state"]
            other = other or (call["state"] == "answered" and call["text"] != end["text"])
            undone = call["status"] in (202, 400, 401, 404, 409) and call["sent"] > end["time"]
            if other or undone:
                yield f"{job} was {end['state']}, and at {call['time']}: {call['text'][:300]}"


def no_reason(record: Record) -> Cases:
    for call in record.of["call"]:
        if call["status"] > 200:
            reason = json.loads(call["text"]).get("reason", {})
            wrong = (400, 401, 500) if record.namesakes[call["id"]] else (400, 401, 409, 500)
            if not (reason.get("code") and reason.get("message")) or call["status"] in wrong:
                yield str(call)


def _taken_twice(record: Record) -> Iterator[tuple[bool, str]]:
    """Each ID under which two requests were queued or answered, and whether the README lists that case."""
    splits = [fault["detail"] for fault in record.of["fault"] if fault["name"] == "split"]
    taken = {}
    for job, calls in record.calls.items():
        if times := [call["time"] for call in calls if call["status"] in (200, 202)]:
            taken[job] = min(times)
    for job, moment in taken.items():
        for other in record.namesakes[job]:
            if taken.get(other, moment) < moment:
                since = min(record.sent(job), record.sent(other))
                is_known = record.allowance != "none" and all(
                    any(fault["from"] < moment and since < fault["to"] for fault in faults)
                    for faults in (splits, record.outages())
                )
                yield is_known, f"{job} and {other} have one ID {record.during(since, moment)}"


def id_reused(record: Record) -> Cases:
    return (case for is_known, case in _taken_twice(record) if not is_known)


def _unlisted(record: Record, page: Event) -> list[str]:
    paid = (record.jobs[job] for job, end in record.answers.items() if end["time"] < page["sent"])
    return [j["name"] for j in paid if j["user"] == page["user"] and page["names"].count(j["name"]) != 1]


def wrong_list(record: Record) -> Cases:
    """A list has each earlier answer once, or warns that it may not."""
    for page in record.of["list"]:
        if not page["incomplete"] and (names := _unlisted(record, page)):
            yield f"a list lacks or repeats {names} {record.during(page['sent'], page['time'])}"


def wrong_access(record: Record) -> Cases:
    for call in record.of["call"]:
        gated = record.jobs[call["id"]]["question"] == "secret"
        was = record.allowed(call["sent"], call["time"]) if gated else {True}
        if final(call["status"], call["text"]) == "answered" and True not in was:
            yield f"{call['id']} was answered by node {call['node']} at {call['time']}, without access"
        if call["status"] == 403 and False not in was:
            yield f"{call['id']} was denied {record.during(call['sent'], call['time'])}"


def held_wrongly(record: Record) -> Cases:
    yield from (f"{e}" for e in record.of["sent"] if e["lacks_rows"] != bool(e["held"]))
    yield from (f"{e}" for e in record.of["kept"] if e["was"] != e["now"])


def cells(question: str, reply: Event) -> dict[str, tuple[float | None, float]]:
    """Each group's value, and the half-width of its interval."""
    at, found = reply["columns"].index("coefficient") if question in patients.FITS else -1, {}
    for number, (row, intervals) in enumerate(zip(reply["rows"], reply["intervals"], strict=True)):
        key = str(number) if question in patients.FITS else str(row[0]) if len(row) > 1 else ""
        ends = intervals[at] or [None]
        found[key] = row[at], float("inf") if None in ends else max(row[at] - ends[0], ends[1] - row[at])
    return found


def distance(question: str, found: dict[str, tuple[float | None, float]], truth: Cells) -> float:
    """At most 1 if the answer fits. A fit's interval is mostly sampling error, which the truth here lacks."""
    worst = 0.0
    for key in {*found, *truth}:
        value, half = found.get(key, (0, 0))
        slack = 1.5 * half + 1e-3 if question in patients.FITS else 3 * half + 2
        worst = max(worst, float("inf") if value is None else abs(value - truth.get(key, 0)) / slack)
    return worst


def wrong_value(record: Record) -> Cases:
    """Some rows that could be in force between a job's first request and its reply explain the answer."""
    streams, empty = (*patients.SOURCES, "payer"), list[list[Any]]()
    states: list[list[Rows]] = [
        list(itertools.accumulate(record.streams[s], patients.after, initial=empty)) for s in streams
    ]
    for job, end in record.answers.items():
        question, days = record.jobs[job]["question"], record.days(job)
        if record.jobs[job]["dataset"] != "exact":
            continue
        found, since = cells(question, end["reply"]), record.sent(job)
        starts = [c["began"] + 1e-6 for c in record.of["change"] if since < c["began"] < end["time"]]
        versions = dict.fromkeys(
            version
            for moment in [since, *starts]
            for version in itertools.product(*(record.possible(s, moment, moment) for s in streams))
        )
        for north, south, payer in versions:
            truth = patients.truth(
                question, days[0], days[-1], states[0][north] + states[1][south], states[2][payer]
            )
            if distance(question, found, truth) <= 1:
                break
        else:
            yield f"{job} ({question}) has {found}, not {truth} at {list(versions)[:5]}"
        if question == "sites" and len(found) - 3 not in record.possible("schema", since, end["time"]):
            yield f"{job} lists {len(found)} sites {record.during(since, end['time'])}"


def wrong_charge(record: Record) -> Cases:
    for job, end in record.answers.items():
        asked = record.jobs[job]
        rounding = 20 if asked["question"] in patients.FITS else 1  # a fit rounds the cost of each pass down
        if not 0 <= units(asked["request"]["rho"]) - units(end["reply"]["charged"]) <= rounding:
            yield f"{job} paid {end['reply']['charged']}"


def wrong_balance(record: Record) -> Cases:
    """A day keeps its cap, its spend never falls, covers every earlier answer, and ends as their sum."""
    due, most = Counter[tuple[str, int]](), Counter[tuple[str, int]]()
    moments = [(end["time"], "answer", end) for end in record.answers.values()]
    moments += [(b[when], when, b) for b in record.of["balance"] for when in ("sent", "time")]
    for _, kind, event in sorted(moments, key=lambda moment: moment[0]):
        if kind == "answer":
            dataset, cost = record.jobs[event["id"]]["dataset"], units(event["reply"]["charged"])
            due.update({(dataset, on): cost for on in record.days(event["id"])})
            continue
        exact = event["stage"] == "settled" or (event["stage"] and record.allowance == "none")
        for block in event["blocks"]:
            key, spent = (event["dataset"], day(block["day"])), units(block["spent"])
            used = spent + units(block["held"])
            if kind == "time":
                most[key] = max(most[key], spent)
            elif not used <= units(block["unlocked"]) <= units(block["cap"]) == cap_of(key[0]):
                yield f"over its cap: {key} {block}"
            elif spent < most[key] or used < due[key] or (exact and used != due[key]):
                yield f"{key} had spent {most[key]}, owes {due[key]}, and at {event['time']} shows {block}"


def _paid_within(record: Record, window: Event) -> Iterator[Event]:
    return (
        e
        for job, e in record.answers.items()
        if window["from"] < record.sent(job) and e["time"] < window["to"]
    )


def minority_granted(record: Record) -> Cases:
    for cut in (fault["detail"] for fault in record.of["fault"] if fault["name"] == "cut_zone"):
        for end in _paid_within(record, cut):
            if all(c["node"] in cut["side"] for c in record.calls[end["id"]] if c["sent"] < end["time"]):
                yield f"{end['id']} was answered by the nodes {cut['side']} alone"


def passed_the_vault(record: Record) -> Cases:
    """In an outage no day spends over the allowance, and no load or change of access is confirmed."""
    part = {"none": "0", "unlocked": "1"}.get(record.allowance, record.allowance)
    for outage in record.outages():
        spent = Counter[tuple[str, int]]()
        for end in _paid_within(record, outage):
            dataset = record.jobs[end["id"]]["dataset"]
            spent.update({(dataset, on): units(end["reply"]["charged"]) for on in record.days(end["id"])})
        yield from (
            f"{k} spent {n} in {outage}" for k, n in spent.items() if n > Decimal(part) * cap_of(k[0])
        )
        for change in record.of["change"]:
            if change["confirmed"] and outage["from"] < change["began"] and change["time"] < outage["to"]:
                yield f"a change of {change['stream']} was confirmed in {outage}"


def ended_wrongly(record: Record) -> Cases:
    for job, end in record.ends.items():
        asked, since, sql = record.jobs[job], record.sent(job), record.jobs[job]["request"]["sql"]
        deleted = any(c["method"] == "DELETE" and c["sent"] < end["time"] for c in record.calls[job])
        lost_access = asked["question"] == "secret" and False in record.allowed(since, end["time"])
        new_site = len(record.possible("schema", since, end["time"])) > 1 and "site" in sql
        right = {
            "answered": True,
            "cancelled": deleted or lost_access or new_site,
            "expired": end["time"] - since >= asked["request"].get("patience", 86400),
            "refused": asked["dataset"] == "tight",  # which wrong_contest judges
        }
        if not right.get(end["state"]):
            yield f"{job} {record.during(since, end['time'])}: {end['text']}"


def wrong_contest(record: Record) -> Cases:
    for unlock in record.streams["unlock"] if record.of["finished"] else ():
        if (ran := sum(job in record.answers for job in unlock["jobs"])) != 3:
            yield f"{ran} of {unlock['jobs']} ran, where three fit"


def hold_times(record: Record) -> list[tuple[float, float, str]]:
    """When each hold was first and last seen."""
    seen: dict[str, list[float]] = {}
    for event in record.of["holds"]:
        for hold in event["holds"]:
            seen.setdefault(json.dumps(hold), [event["time"], 0])[1] = event["sent"]
    return [(first, last, hold) for hold, (first, last) in seen.items()]


def job_times(record: Record) -> list[tuple[float, float, str]]:
    """From when each answered job fitted, until the last request that did not get its answer."""
    fitted = {job: unlock["time"] for unlock in record.streams["unlock"] for job in unlock["jobs"]}
    times = []
    for job, end in record.answers.items():
        calls = [c for c in record.calls[job] if c["method"] == "PUT" and c["sent"] < end["sent"]]
        told = [call for call in calls if call["status"] in (202, 429, 503)]
        if told and not any(call["status"] == 403 for call in calls):
            since = max(min(call["sent"] for call in told), fitted.get(job, 0))
            times.append((since, max(call["sent"] for call in told), job))
    return times


def late_hold(record: Record) -> Cases:
    yield from (f"{b - a:.0f} s {record.during(a, b)}: {h}" for a, b, h in hold_times(record) if b - a > 30)


def late_job(record: Record) -> Cases:
    yield from (f"{b - a:.0f} s {record.during(a, b)}: {j}" for a, b, j in job_times(record) if b - a > 300)


RULES: list[Callable[[Record], Cases]] = [
    *(unfinished, verdict, retry_differs, no_reason, wrong_access, held_wrongly, wrong_value, wrong_charge),
    *(wrong_balance, minority_granted, passed_the_vault, ended_wrongly, wrong_contest, late_hold, late_job),
    *(id_reused, wrong_list),
]


def frauds(record: Record) -> Iterator[tuple[Callable[[Record], Cases], str, list[Event]]]:
    """Each has the rule that must notice it, its name, and the doctored events."""
    events, last = record.events, record.events[-1]["time"] + 1

    def answer(question: str) -> Event:
        jobs = (
            j for j in record.answers if record.jobs[j]["question"] == question and len(record.days(j)) > 50
        )
        return record.answers[next(jobs)]

    def again(end: Event, **changed: Any) -> list[Event]:
        return [*events, end | {"sent": last, "time": last} | changed]

    def reworded(end: Event, **changed: Any) -> list[Event]:
        text = json.dumps(end["reply"] | changed)
        return [e | {"text": text} if e.get("text") == end["text"] else e for e in events]

    def edited(chosen: Callable[[Event], bool], **changed: Any) -> list[Event]:
        return [event | changed if chosen(event) else event for event in events]

    one = answer("sites")
    yield retry_differs, "another byte", again(one, text=one["text"] + " ")
    yield retry_differs, "a forgotten job", again(one, status=404, text="{}")
    yield no_reason, "a wait with no reason", again(one, status=202, text="{}")
    yield wrong_access, "access denied wrongly", again(answer("secret"), status=403)
    yield wrong_access, "a withdrawal ignored", edited(lambda e: e.get("stream") == "access", allowed=False)
    yield held_wrongly, "a held load lost", edited(lambda e: e["event"] == "kept", now=[])
    for stream in ("north", "payer"):
        # Forgetting a load is no fraud if no job came after it, as when an outage lasts to the end.
        newest = max(record.sent(job) for job in record.answers)
        loads = [load for load in record.streams[stream] if load["time"] < newest]
        loads = loads[1:] or loads
        lost = [event for event in events if not any(event is load for load in loads)]
        yield wrong_value, f"rows of {stream} that nobody loaded", lost
    yield wrong_value, "an old schema", [event for event in events if event.get("stream") != "schema"]
    for question in patients.FITS:
        end = answer(question)
        at, reply = end["reply"]["columns"].index("coefficient"), json.loads(end["text"])
        reply["rows"][1][at] += 0.5
        reply["intervals"][1][at] = [bound + 0.5 for bound in reply["intervals"][1][at]]
        yield wrong_value, f"a wrong {question} fit", reworded(end, **reply)
    yield wrong_charge, "a double price", reworded(one, charged=10)
    yield (
        wrong_balance,
        "a charge with no answer",
        [event for event in events if event.get("id") != one["id"]],
    )
    balance = next(b for b in record.of["balance"] if b["stage"] and b["dataset"] == "tight")
    for name, spent in (("a refund", "0"), ("a passed cap", "1")):
        blocks = [block | {"spent": spent} for block in balance["blocks"]]
        yield wrong_balance, name, again(balance, blocks=blocks, stage="")
    window = {"from": 0, "to": last, "side": list(range(99))}
    fault = {"event": "fault", "began": 0, "time": last, "detail": window}
    yield minority_granted, "a zone answers alone", [*events, fault | {"name": "cut_zone"}]
    yield passed_the_vault, "changes in an outage", [*events, fault | {"name": "vault_killed"}]
    expired = json.dumps({"id": one["id"], "state": "expired"})
    yield ended_wrongly, "an early expiry", [one | {"status": 410, "text": expired}, *events]
    four = list(record.answers)[:4]
    yield wrong_contest, "four get the last slice", edited(lambda e: e.get("stream") == "unlock", jobs=four)
    holds = [{"event": "holds", "sent": at, "time": at, "holds": ["one"]} for at in (last, last + 31)]
    yield late_hold, "a hold of 31 s", [*events, *holds]
    waits = [one | {"method": "PUT", "status": 202, "sent": one["sent"] - ago} for ago in (303, 1)]
    yield late_job, "a wait of 302 s", [*waits, *events]
    job, other = record.jobs[one["id"]], record.jobs[answer("seen")["id"]]
    twice = edited(lambda e: e is other, name=job["name"])
    yield id_reused, "one ID pays twice", [event for event in twice if event.get("name") not in OUTAGES]
    yield no_reason, "a false conflict", again(answer("linear"), status=409, text=CONFLICT)
    page = {"event": "list", "user": job["user"], "names": [], "incomplete": False}
    yield wrong_list, "a list with no paid job", again(page)
    yield verdict, "a failed audit", edited(lambda e: e["event"] == "verdict", code=1, said="doctored")


def summary(record: Record) -> Cases:
    again = sum(call["state"] == "answered" for calls in record.calls.values() for call in calls)
    yield f"Allowance {record.allowance}. Jobs: {dict(Counter(end['state'] for end in record.ends.values()))}"
    yield f"Calls: {len(record.of['call'])}, of which answered again: {again - len(record.answers)}"
    yield f"Answers: {dict(Counter(record.jobs[job]['question'] for job in record.answers))}"
    replies = (json.loads(call["text"]) for call in record.of["call"] if call["status"] > 200)
    yield f"Reasons: {dict(Counter(reply.get('reason', {}).get('code') for reply in replies).most_common())}"
    yield f"Changes: { ({stream: len(changes) for stream, changes in record.streams.items()}) }"
    bound = sum("-binds-" in record.jobs[job]["name"] for job in record.answers)
    shared = {record.jobs[job]["name"] for job, others in record.namesakes.items() if others}
    yield f"Answers under bound IDs: {bound}. IDs that were sent with several requests: {len(shared)}"
    won = {record.jobs[job]["name"] for job in record.ends}
    yield f"IDs that no request got: {len(shared - won)}"
    twice = sum(is_known for is_known, _ in _taken_twice(record))
    yield f"IDs that two sides took in an outage with an allowance, which is a known issue: {twice}"
    warned = [page for page in record.of["list"] if page["incomplete"]]
    short = sum(bool(_unlisted(record, page)) for page in warned)
    yield f"Lists: {len(record.of['list'])}, of which {len(warned)} warned, and {short} lacked a paid job"
    gap = max((b["sent"] - a["sent"] for a, b in itertools.pairwise(record.of["holds"])), default=0)
    yield f"Holds seen: {len(hold_times(record))}. Longest gap between two readings: {gap:.0f} s"
    away = [fault for fault in record.of["fault"] if fault["name"] in ("shard_away", "shard_stranded")]
    vetoed = sum(
        any(fault["began"] < first and first + 8 < last < fault["time"] - 8 for fault in away)
        for first, last, _ in hold_times(record)
    )
    yield f"Holds that lasted over 8 s, and ended while a shard was still away: {vetoed}"
    yield f"Held loads: {sum(bool(e['held']) for e in record.of['sent'])}"
    yield f"Balances read: {len(record.of['balance'])}"
    yield f"Faults: {dict(Counter(fault['name'] for fault in record.of['fault']))}"
    leaders = (status["leaders"] for status in record.of["status"])
    moves = sum(
        a != b and a * b > 0 for x, y in itertools.pairwise(leaders) for a, b in zip(x, y, strict=True)
    )
    yield f"Nodes replaced: {len(record.of['replaced'])}. Leaders moved: {moves}"
    yield f"Dispatchers seen at work: {len(record.of['dispatch'])}. Verdicts: {len(record.of['verdict'])}"
    yield f"Paid in outages of the vault: {sum(1 for o in record.outages() for _ in _paid_within(record, o))}"
    waited = Counter(
        end["state"]
        for job, end in record.ends.items()
        if any(c["status"] == 202 and c["sent"] - record.sent(job) > 300 for c in record.calls[job])
    )
    yield f"Jobs that still waited after five minutes, by their end: {dict(waited)}"
    for name, times in (("hold", hold_times(record)), ("wait of a job that fitted", job_times(record))):
        if times:
            first, last, _ = max(times, key=lambda one: one[1] - one[0])
            yield f"Longest {name}: {last - first:.0f} s, {record.during(first, last)}"


def check(folder: Path) -> bool:
    record = Record.read(folder)
    print(f"== {folder}", *summary(record), sep="\n")
    broken = {rule: cases for rule in RULES if (cases := list(rule(record)))}
    for rule, cases in broken.items():
        print(f"BROKEN {rule.__name__}, {len(cases)} times:", *(c[:900] for c in cases[:4]), sep="\n    ")
    if not record.of["finished"]:
        return False
    caught = {
        name: any(case not in broken.get(rule, ()) for case in rule(Record(events)))
        for rule, name, events in frauds(record)
    }
    print(
        f"Doctored records that the rules miss, of {len(caught)}:",
        [n for n in caught if not caught[n]] or "none",
    )
    return not broken and all(caught.values())
