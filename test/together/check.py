"""Checks the record of a round against the promises. It uses none of Ration's code."""

import datetime
import itertools
import json
import re
import sys
from collections import Counter, defaultdict
from decimal import Decimal
from pathlib import Path
from typing import Any, NamedTuple

import folders
import model
import plant
import projects
import studies
from analysts import UNDECIDED
from cluster import SHARDS
from faults import MAJOR
from session import SETTLE_SECONDS
from truth import Truth

SHARED_TABLES = 2147483647  # the user who buys them
ROW_CHANGES = {"load", "append", "load_patients", "erase", "merge", "retire"}
ERASURE_NOTE = "were erased or merged after"
# A Gaussian count is this many half-widths from the truth less than once in ten billion times.
SLACK = 3.4
# A half-width is whole, so it is 0 even for noise that is now and then 2. This many scales are as rare.
SLACK_SCALES = 6.6
# Noise of a larger scale is 0 less than 95% of the time, so its interval must have a width.
MOST_SCALE_WITH_NO_WIDTH = 0.38
NEWEST_SECONDS = 3
# An answer is stored once two nodes have it, so a node that reaches neither may rightly log this.
OUT_OF_REACH = r'no reachable node has a copy of a stored answer.*"nodes_down":\[\d+,\d'
ALARM = "frozen|decides nothing|restore|(?<!not )rolled back|lost|ERROR"
AWAITS_DISK = '"msg":"the node serves nothing, and waits for its disk"'
# A node that starts on an empty disk says this until it has reached a peer.
SEEKS_PEER = r"^node \d+ is not ready: this node is still catching up on the catalog, and has yet to reach"

Events = list[dict[str, Any]]
Changes = list[tuple[int, dict[str, Any]]]  # each under a version at which it applied


def read(path: Path) -> Events:
    return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []


def source_of(answer: dict[str, Any]) -> str:
    release = answer["receipt"]["release"]
    if "purchases" in release:
        return "shared"
    return "excerpt" if "whole_sha256" in release else "reused" if answer.get("reused") else "paid"


def shard_of(day: str) -> int:
    return (datetime.date.fromisoformat(day) - datetime.date(1970, 1, 1)).days // 28 % SHARDS


class Outage(NamedTuple):
    """An outage of the vault that a restore followed."""

    began: float  # the vault has all that came before
    cut: float  # it has nothing that came after
    ended: float

    def has(self, reply: dict[str, Any]) -> bool:
        return self.began <= reply["time"] and reply["sent"] <= self.ended


def outages_of(faults: Events) -> list[Outage]:
    outages = [Outage(fault["began"], **fault["detail"]) for fault in faults if "in_outage" in fault["name"]]
    for fault, later in itertools.pairwise(faults):
        if "vault" in fault["name"] and re.match("restore_(all|in_outage)", later["name"]):
            outages.append(Outage(fault["began"], fault["began"], fault["time"]))
    return outages


class Checker:
    def __init__(self, record: Events, exports: dict[str, Events]) -> None:
        self.events: dict[str, Events] = defaultdict(list)
        for event in record:
            self.events[event["event"]].append(event)
        self.violations: dict[str, list[str]] = defaultdict(list)
        self.tally: Counter[str] = Counter()
        self.answers: Events = []  # the first reply with each answer
        self.uncharged: set[tuple[str, str]] = set()
        # With no allowance, a restore forgets nothing that a client was told.
        self.outages = outages_of(self.events["fault"]) if self.events["founded"][0]["allowance"] else []
        self.check_replies()
        self.check_the_rest()
        self.check_folders()
        for dataset, export in exports.items():
            if export and dataset == studies.NAME:
                self.check_study(export)
            elif export:
                lines: dict[str, Events] = defaultdict(list)
                for line in export:
                    lines[line["type"]].append(line)
                answers = [reply for reply in self.answers if reply["dataset"] == dataset]
                changes = self.place_changes(dataset, lines["change"])
                self.place_charges(answers)
                self.check_values(dataset, answers, changes)
                self.check_charges(answers, lines)
                self.check_spend(dataset, answers, changes, lines)
                self.check_reclaims(dataset, answers, lines["change"])

    def broken(self, rule: str, what: Any) -> None:
        self.violations[rule].append(str(what))

    def may_be_forgotten(self, reply: dict[str, Any]) -> bool:
        """Whether it came in an outage of the vault that a restore followed."""
        return any(outage.has(reply) for outage in self.outages)

    def waits_again_from(self, reply: dict[str, Any]) -> float | None:
        """When a restore may have put the job that this reply ended back among the waiting, or None.

        Only of a job that was sent before an outage can the vault know the wait, and not the end.
        """
        return next((o.ended for o in self.outages if o.has(reply) and reply["began"] < o.cut), None)

    def check_replies(self) -> None:
        jobs = defaultdict(list)
        for reply in self.events["reply"]:
            jobs[reply["analyst"], reply["job"]].append(reply)
        self.tally["jobs"] = len(jobs)
        for job, replies in jobs.items():
            final, is_resolved, waits_again_from, nonces = None, False, None, set()
            for reply in replies:
                body = json.loads(reply["text"] or "{}")
                is_shut_out = reply["status"] in (401, 403) and "not_in_project" not in reply["text"]
                if reply["status"] in UNDECIDED or is_shut_out:
                    if reply["status"] in (202, 503) and not body.get("reason", {}).get("message"):
                        self.broken("no_reason", reply)
                    continue
                outcome = reply["text"] if body["state"] == "answered" else body["state"]
                if final and outcome == final[0]:
                    self.tally["identical retries"] += 1
                    continue
                if final and not self.may_be_forgotten(final[1]):
                    self.broken("outcome_changed", f"{job}: {final[1]} and then {reply}")
                if not final:
                    self.check_wait(reply, replies)
                # A refusal with no ID is of one request, and not of the job.
                final, is_resolved = (outcome, reply) if "id" in body else None, True
                if body["state"] == "answered":
                    # A job that waits again needs no retry to run.
                    decided_after = min(reply["began"], waits_again_from or reply["began"])
                    self.answers.append(reply | {"answer": body, "decided_after": decided_after})
                    self.tally[f"answers, {reply['dataset']}, {source_of(body)}"] += 1
                    self.uncharged.discard(job)
                    if source_of(body) == "paid":
                        if (nonce := body["receipt"]["release"]["nonce"]) in nonces:
                            self.broken("outcome_changed", f"{job} kept its charge, and then got {reply}")
                        nonces.add(nonce)
                else:
                    self.check_ending(reply, body, replies)
                    if body["state"] in ("cancelled", "expired") or not self.waits_again_from(reply):
                        self.uncharged.add(job)
                waits_again_from = waits_again_from or self.waits_again_from(reply)
            if not is_resolved and job[0] != "guest":
                self.broken("unresolved", replies[-1])

    def check_wait(self, reply: dict[str, Any], replies: Events) -> None:
        """Time counts from the end of the last fault that could take a majority."""
        ends = [f["time"] for f in self.events["fault"] if f["name"] in MAJOR and f["began"] < reply["time"]]
        waited = reply["time"] - max([replies[0]["sent"], *ends])
        self.tally["longest wait with majorities, in ms"] = max(
            self.tally["longest wait with majorities, in ms"],
            int(1000 * waited) * (reply["analyst"] != "guest"),
        )
        if waited > SETTLE_SECONDS and reply["analyst"] != "guest":
            self.broken("starved", reply)

    def check_ending(self, reply: dict[str, Any], body: dict[str, Any], replies: Events) -> None:
        code = body.get("reason", {}).get("code")
        self.tally[f"ended, {reply['dataset']}, {body['state']}, {code}"] += 1
        asked = any(other["method"] == "DELETE" for other in replies) or reply["analyst"] == "guest"
        retired = reply["request"]["from"] < model.FIRST_FED_DAY and "retired" in reply["text"]
        # A job with more patience is one that fits.
        ran_out = reply["request"].get("patience", SETTLE_SECONDS) < SETTLE_SECONDS and (
            body["state"] == "expired" or (reply["status"] == 422 and "id" in body)
        )
        # An answer over PostgreSQL's protocol is read again with a GET.
        forgotten = code == "unknown_job" and self.may_be_forgotten(reply | {"sent": reply["began"]})
        project = reply["request"].get("project")
        closed = any(
            e["name"] == project and e["time"] < reply["time"] for e in self.events["project_closed"]
        )
        if code == "not_in_project":
            ran_out = closed
        if not (asked or retired or ran_out or forgotten or self.would_miss_rows(reply)):
            self.broken("wrong_refusal", reply)

    def would_miss_rows(self, reply: dict[str, Any]) -> bool:
        """Whether a job was cancelled because, while it waited, a facility was added and its days loaded."""
        request = reply["request"]

        def meanwhile(event: str) -> Events:
            return [
                e
                for e in self.events[event]
                if e["dataset"] == reply["dataset"]
                and reply["began"] < e["time"]
                and e["began"] < reply["time"]
            ]

        is_loaded = any(
            c.get("table") == "visits" and c["from"] <= request["to"] and request["from"] <= c["to"]
            for c in meanwhile("change")
        )
        goes_on = re.search("facility (=|IN) ", request["sql"])  # which rules the new one out
        is_affected = "gained values" in reply["text"] and "facility" in request["sql"] and not goes_on
        return is_affected and is_loaded and bool(meanwhile("update"))

    def check_the_rest(self) -> None:
        for problem in self.events["problem"]:
            self.broken("problem", problem["what"])
        for audit in self.events["audit"]:
            self.tally["audits"] += 1
            if audit["code"]:
                self.broken("audit_failed", audit)
        for knock in self.events["shut_out"]:
            self.tally["requests after a withdrawal"] += 1
            if knock["status"] in (200, 202):
                self.broken("withdrawn_served", knock)
        for load in self.events["unflagged"]:
            self.tally["loads that stopped without --allow-fewer"] += "--allow-fewer" in load["said"]
            if load["is_loaded"]:
                self.broken("rows_removed_unasked", load)
        self.tally["jobs turned away at their quoted cost"] = len(missed := self.events["quote_missed"])
        if len(missed) > 1 or any(miss["available"] >= miss["request"]["rho"] for miss in missed):
            self.broken("wrong_refusal", missed)
        for status in self.events["status"]:
            cause = "restore|empty_disk" if AWAITS_DISK in status["problems"][0] else "restore|old_disk"
            others = [text for text in status["problems"] if "the vault's store" not in text]
            if not re.search(ALARM, str(others)):
                cause = "one_of_three_(emptied|rolled_back)"
            elif all(re.search(SEEKS_PEER, text) for text in status["problems"] if re.search(ALARM, text)):
                cause += "|empty_disk"
            losses = [fault for fault in self.events["fault"] if re.search(cause, fault["name"])]
            alarm = re.search(ALARM, str(status["problems"]))
            alarm = alarm and not re.search(OUT_OF_REACH, status["problems"][0])
            if alarm and not any(f["began"] < status["time"] and status["sent"] < f["time"] for f in losses):
                self.broken("false_alarm", status)
        rows = defaultdict(list)
        for reply in self.answers:
            rows[reply["analyst"], reply["job"]].append(reply["answer"]["rows"])
        for query in self.events["postgres"]:
            self.tally["answers over PostgreSQL's protocol"] += 1
            forgotten = self.may_be_forgotten(query)
            if query["rows"] not in rows[query["analyst"], query["job"]] and not forgotten:
                self.broken("postgres_differs", query)
        for fault in self.events["fault"]:
            self.tally["faults, " + fault["name"]] += 1
        self.tally["changes, update"] = len(self.events["update"])
        self.tally.update(
            f"held loads, {'accepted' if e['accepted'] else 'dismissed'}" for e in self.events["held"]
        )

    def place_changes(self, dataset: str, log: Events) -> Changes:
        """A user makes one change at a time, so an entry is of the first that they had confirmed after it."""
        log = [entry for entry in log if entry.get("dataset") == dataset]
        changes = [change for change in self.events["change"] if change["dataset"] == dataset]
        placed = []
        for entry in log:
            if entry["kind"] not in ROW_CHANGES:
                continue
            mine = (
                c
                for c in changes
                if c["actor"] == entry["actor"].removesuffix("-token")
                and c["report"]["version"] >= entry["version"]
            )
            if not (change := next(mine, None)):
                self.broken("late_change", entry)
                continue
            if change.get("from") and (change["from"], change["to"]) != (entry.get("from"), entry.get("to")):
                self.broken("late_change", entry)
            reclaimed = {e["from"] for e in log if e["kind"] == "reclaim" and e["version"] < entry["version"]}
            dropped = "needs_reclaimed" in change and change["needs_reclaimed"] not in reclaimed
            if change["kind"] == "merge" and entry["kind"] == "erase":  # a failed merge still erases
                change = change | {"kind": "erase"}
            placed.append((entry["version"], change | {"rows": []} if dropped else change))
        applied = Counter((change["actor"], change["time"], change["kind"]) for _, change in placed)
        for change in changes:
            self.tally[f"changes, {change.get('table', 'all')}, {change['kind']}"] += 1
            unsure = sum(
                failure.get("actor") == change["actor"]
                and change["began"] < failure["time"] < change["time"]
                and "nothing was" not in failure["error"]
                for failure in self.events["failure"]
            )
            if not (times := applied[change["actor"], change["time"], change["kind"]]):
                self.broken("change_lost", change | {"rows": "..."})
            elif times > 1 + unsure and "table" in change:  # an erasure or a retirement is safe to repeat
                self.broken("applied_too_often", change | {"rows": "..."})
        return placed

    def place_charges(self, answers: Events) -> None:
        """A charge came after the sending of every job that is before it in its home's log."""
        kept = [r for r in answers if source_of(r["answer"]) == "paid" and not self.may_be_forgotten(r)]
        latest: dict[int, float] = defaultdict(float)
        for reply in sorted(kept, key=lambda reply: reply["answer"]["receipt"]["charge"]["charges"]):
            home = reply["answer"]["receipt"]["charge"]["shard"]
            reply["decided_after"] = latest[home] = max(latest[home], reply["decided_after"])

    def check_values(self, dataset: str, answers: Events, changes: Changes) -> None:
        truth, covered = Truth(dataset, changes), Counter()
        for reply in answers:
            answer, request = reply["answer"], reply["request"]
            release = answer["receipt"]["release"]
            confirmed = [(version, c) for version, c in changes if c["time"] < reply["decided_after"]]
            if any(change["kind"] == "retire" and change["to"] >= answer["from"] for _, change in confirmed):
                self.broken("retired_served", reply)
            pinned = release["data_version"]
            is_noted = any(ERASURE_NOTE in note for note in answer.get("notes", []))
            self.tally["answers from before an erasure"] += is_noted
            for rule, version in (("wrong_value", pinned), ("stale_value", max(pinned, confirmed[-1][0]))):
                misses, inside = compare(answer, request["sql"], truth.at(version, request))
                if misses and is_noted and (rule == "stale_value" or source_of(answer) == "shared"):
                    misses = outside_of_erasures(answer, request, truth, version, misses)
                if misses:
                    self.broken(rule, f"at version {version}, {misses[:4]}: {reply | {'answer': None}}")
                    break
            else:
                covered.update(inside if source_of(answer) == "paid" else [])
        self.tally[f"paid cells, {dataset}"] = covered.total()
        self.tally[f"paid cells outside their intervals, {dataset}"] = covered[False]
        if covered[False] > 0.06 * covered.total() + 3 * covered.total() ** 0.5:
            self.broken("intervals_too_narrow", covered)

    def check_charges(self, answers: Events, lines: dict[str, Events]) -> None:
        users = [None] + [line["user"] for line in lines["change"] if line["kind"] in ("found", "add_user")]
        charges = Counter(
            (users[line["analyst"]], line["job"])
            for line in lines["charge"]
            if "job" in line and line["analyst"] != SHARED_TABLES
        )
        for job, count in charges.items():
            if count > 1 or job in self.uncharged or job[1].startswith("out-"):
                self.broken("wrong_charge", f"{job} has {count} charges")
        for reply in answers:
            paid = source_of(reply["answer"]) == "paid"
            right = reply["answer"]["charged"] == paid * reply["request"]["rho"]
            if not right or (
                charges[reply["analyst"], reply["job"]] != paid and not self.may_be_forgotten(reply)
            ):
                self.broken("wrong_charge", reply)

    def check_spend(self, dataset: str, answers: Events, changes: Changes, lines: dict[str, Events]) -> None:
        paid = [reply for reply in answers if source_of(reply["answer"]) == "paid"]
        # With an allowance, a restore writes off the newest holds, even of answered jobs. A home has no hold.
        allowance = self.events["founded"][0]["allowance"]
        restores = [fault for fault in self.events["fault"] if allowance and "restore" in fault["name"]]

        def is_charged(reply: dict[str, Any], shard: int) -> bool:
            may_be_held = shard != shard_of(reply["answer"]["to"]) and any(
                f["began"] - NEWEST_SECONDS < reply["time"] and reply["began"] < f["time"] for f in restores
            )
            return not (may_be_held or self.may_be_forgotten(reply))

        def cost_of(replies: Events) -> Counter[str]:
            return spend([reply["answer"]["receipt"]["release"] for reply in replies] + purchases, changes)

        purchases = [line for line in lines["charge"] if line["analyst"] == SHARED_TABLES]
        of_all = cost_of(paid)
        charged = [cost_of([r for r in paid if is_charged(r, shard)]) for shard in range(SHARDS)]
        for day in of_all.keys() - {block["day"] for block in lines["block"]}:
            self.broken(
                "released_uncharged", f"{dataset}: answers cost {of_all[day]} on {day}, an unlisted day"
            )
        for block in lines["block"]:
            cap, spent, held, written_off = (
                Decimal(block.get(name, 0)) for name in ("cap", "spent", "held", "written_off")
            )
            self.tally[f"days with over 95% spent, {dataset}"] += spent > cap * Decimal("0.95")
            self.tally[f"days spent to the last digit, {dataset}"] += spent == cap
            cost = of_all[block["day"]]
            if max(cost, spent + held) > cap:
                self.broken("over_cap", f"{dataset}: answers cost {cost} on {block}")
            elif max(cost, charged[shard_of(block["day"])][block["day"]] + written_off) > spent + held:
                self.broken("released_uncharged", f"{dataset}: answers cost {cost} on {block}")
            elif written_off and not allowance:
                self.broken("wrong_charge", f"{dataset}: a restore with no allowance left {block}")

    def check_folders(self) -> None:
        self.tally.update(f"folders, {event['actor']}" for event in self.events["folder"])
        held_up = [reply for reply in self.events["reply"] if "has not reached" in reply["text"]]
        self.tally["requests that a folder held up"] = len(held_up)
        answers = [reply["answer"] for reply in self.answers if reply["dataset"] == folders.NAME]
        for rule, what in folders.faults_in(answers):
            self.broken(rule, what)

    def check_study(self, export: Events) -> None:
        answers = [reply["answer"] for reply in self.answers if reply["dataset"] == studies.NAME]
        self.tally["wide charges"] = sum("wide" in answer["receipt"]["release"] for answer in answers)
        self.tally["jobs that projects paid for"] = sum("project" in a["receipt"]["request"] for a in answers)
        self.tally.update(f"changes, {e['kind']}" for e in export if e["type"] == "change" and "project" in e)
        is_lossless = not self.events["founded"][0]["allowance"]
        for rule, what in studies.faults_in(answers, export, is_lossless):
            self.broken(rule, what)
        for shown in self.events["projects"]:
            for rule, what in projects.faults_in(shown, export, is_lossless):
                self.broken(rule, what)

    def check_reclaims(self, dataset: str, answers: Events, log: Events) -> None:
        reclaims = [entry for entry in log if entry["kind"] == "reclaim" and entry["dataset"] == dataset]
        for entry in reclaims:
            # A job that is charged during a reclaim may read the days as they then are, without the rows.
            emptied = max(
                e["version"]
                for e in log[: entry["version"] - 1]
                if e.get("from") == entry["from"] and e["kind"] != "reclaim" and e["dataset"] == dataset
            )
            for reply in answers:
                release = reply["answer"]["receipt"]["release"]
                overlaps = release["from"] <= entry["to"] and entry["from"] <= release["to"]
                if overlaps and release["data_version"] < emptied:
                    self.broken("read_day_reclaimed", f"{entry} after {reply}")
        for attempt in self.events["reclaim"]:
            if attempt["dataset"] == dataset:
                self.tally["reclaims, " + ("confirmed" if attempt["confirmed"] else "refused")] += 1
                if attempt["confirmed"] and all(entry["from"] != attempt["first"] for entry in reclaims):
                    self.broken("change_lost", attempt)
                lacks_vault = not attempt["has_vault"]
                if attempt["asks_for_vault"] != lacks_vault or (lacks_vault and reclaims):
                    self.broken("reclaim_needs_vault", attempt)


def spend(releases: Events, changes: Changes) -> Counter[str]:
    """A day has spent its base, and the largest counter of each column between any two of its folds."""
    folds = defaultdict(list)
    for version, change in changes:
        if change.get("from") and change["kind"] != "append":
            for day in model.days(change["from"], change["to"]):
                folds[change["table"], day].append(version)
    spent, counters = Counter(), defaultdict(Counter)
    for release in releases:
        part = release.get("slice", {"cost": 0, "values": []})
        for day in model.days(release["from"], release["to"]):
            spent[day] += Decimal(release["cost"]) - Decimal(part["cost"])
            for first, last in part["values"]:
                table = model.TABLE_OF_COLUMN[part["column"]]
                generation = sum(version <= release["catalog_version"] for version in folds[table, day])
                for value in range(first, last + 1):
                    counters[day, part["column"], generation][value] += Decimal(part["cost"])
    for (day, _, _), counter in counters.items():
        spent[day] += max(counter.values())
    return spent


def compare(answer: dict[str, Any], sql: str, truth: list[tuple]) -> tuple[list[Any], list[bool]]:
    """Returns the cells that noise can't explain, and whether each cell's interval has the truth."""
    keys = len(re.split(r"COUNT\(|SUM\(|AVG\(", sql)[0].split(",")) - 1
    exact = {tuple(map(str, row[:keys])): row[keys:] for row in truth}
    misses, inside = [], []
    least_scale = min((noise["scale"] for noise in answer["receipt"]["release"]["noise"]), default=0)
    for row, intervals in zip(answer["rows"], answer["intervals"], strict=True):
        key, empty = tuple(map(str, row[:keys])), [None] * (len(row) - keys)
        cells = (answer["columns"][keys:], row[keys:], intervals[keys:], exact.pop(key, empty))
        for name, value, interval, right in zip(*cells, strict=True):
            if value is None or None in interval or (name in ("avg", "rate") and right is None):
                continue
            slack = SLACK * (max(value - interval[0], interval[1] - value) + (name != "avg") * 0.5)
            if interval[0] == interval[1] and name != "avg":
                slack = max(slack, SLACK_SCALES * min(least_scale, MOST_SCALE_WITH_NO_WIDTH))
            inside.append(interval[0] <= (right or 0) <= interval[1])
            if abs(value - (right or 0)) > slack:
                misses.append((key, value, interval, right))
    if not re.search("HAVING|LIMIT", sql):
        # A job keeps the schema that it was sent under, which may lack the newer facilities.
        misses += [(key, "missing") for key in exact if not any(part.startswith("N") for part in key)]
    return misses, inside


def outside_of_erasures(
    answer: dict[str, Any], request: dict[str, Any], truth: Truth, version: int, misses: list[Any]
) -> list[Any]:
    """Returns those of an answer's misses at a version that no erasure or merge explains."""
    pinned = answer["receipt"]["release"]["data_version"]
    if source_of(answer) != "shared":  # it is right at its pin, so no load may have changed what it reads
        return misses if truth.was_loaded(pinned, version, request) else []
    # Each day's shared table is from some time since that day's last load.
    above, _ = compare(answer, request["sql"], truth.at(version, request, with_erased=True))
    too_high = {miss[:2] for miss in above if miss[1] == "missing" or miss[1] > (miss[3] or 0)}
    return [miss for miss in misses if miss[:2] in too_high or miss[1] < (miss[3] or 0)]


def report(folder: Path, planting: bool = False) -> bool:
    """Prints what a round did and which rules it broke, and says whether all held."""
    record = read(folder / "record.jsonl")
    exports = {dataset: read(folder / f"{dataset}.export") for dataset in (*model.CAPS, studies.NAME)}
    checker = Checker(record, exports)
    for name, count in sorted(checker.tally.items()):
        print(f"{count:8} {name}")
    if planting and not checker.violations:
        expected = plant.spoil(record, exports)
        for rule in expected - Checker(record, exports).violations.keys():
            checker.broken("planted_fault_missed", rule)
        print(f"{len(expected):8} planted faults")
    for rule, cases in checker.violations.items():
        print(f"BROKEN {rule}, {len(cases)} times:", *(case[:1500] for case in cases[:2]), sep="\n    ")
    sys.stdout.flush()
    return not checker.violations


if __name__ == "__main__":
    sys.exit(not report(Path(sys.argv[1]), "--plant" in sys.argv))
