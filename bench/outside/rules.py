"""The promises about replies, as rules on a record. Each rule yields the cases that break it."""

import datetime
import json
import re
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from itertools import pairwise

import accounts
import values
import waits
from record import Record, units

Cases = Iterator[str]


def unfinished(record: Record) -> Cases:
    yield from (problem["what"] for problem in record.of("problem"))
    yield from (f"{c['stream']} was never confirmed" for c in record.of("change") if not c["confirmed"])


def verdict(record: Record) -> Cases:
    """Both verifiers accept the ledger, the drill passes, and every erasure ends."""
    yield from (f"{v['what']}: {v['said']}" for v in record.of("verdict") if v["code"])


def retry_differs(record: Record) -> Cases:
    for job, end in record.ends.items():
        for call in record.calls[job]:
            if call["state"] and call["state"] != end["state"]:
                yield f"{job} was {end['state']}, and then {call['state']} at {call['time']}"
            elif call["state"] == "answered" and call["text"] != end["text"]:
                yield f"{job} had another answer at {call['time']}"
            elif call["status"] == 202 and call["sent"] > end["time"]:
                yield f"{job} was {end['state']}, and waited again at {call['time']}"
            elif call["other_request"] and call["status"] in (200, 202):
                yield f"{job} took another request at {call['time']}"


def job_lost(record: Record) -> Cases:
    """No node denies a job that has ended, or refuses its retry, and every job ends and is listed."""
    for job, end in record.ends.items():
        for call in record.calls[job]:
            denied = 400 <= call["status"] < 500 and call["status"] not in (401, 429) and not call["state"]
            if denied and call["sent"] > end["time"] and not call["other_request"]:
                yield f"{job} was {end['state']}, and at {call['time']}: {call['text']}"
    if record.of("stage"):
        yield from (f"{job} never ended" for job in record.calls if job not in record.ends)
    for listing in record.of("list"):
        listed = Counter(job for job, _ in listing["jobs"])
        for (user, job), end in record.answers.items():
            if user == listing["user"] and end["time"] < listing["time"] - 60 and listed[job] != 1:
                yield f"{user}'s list has {job} {listed[job]} times"


def doors_differ(record: Record) -> Cases:
    """A PostgreSQL query shows its job's rows, and pays once for the same request and rows."""
    for query in record.of("query"):
        job = query["user"], query.get("id", "")
        if "rows" in query and record.of("stage"):
            rows = record.answers[job]["reply"]["rows"] if job in record.answers else None
            if rows != query["rows"]:
                yield f"{job} showed {query['rows']}, and over HTTP {rows}"
    payers = defaultdict(list)
    for (user, name), end in record.paid.items():
        if name.startswith("pg-"):
            receipt = end["reply"]["receipt"]
            payers[user, json.dumps(receipt["request"]), receipt["release"]["data_version"]].append(name)
    yield from (f"{names} each paid for {asked}" for asked, names in payers.items() if len(names) > 1)


def connection_closed(record: Record) -> Cases:
    """A node ends a PostgreSQL connection only by stopping. An error leaves the connection open."""
    for query in record.of("query"):
        stops = [stop for stop in record.of("stop") if query["node"] in stop["nodes"]]
        stopped = any(stop["began"] < query["time"] and query["sent"] < stop["time"] for stop in stops)
        said = str(query.get("error"))
        in_fault = any(e["began"] < query["time"] and query["sent"] < e["time"] for e in record.of("episode"))
        is_refused = in_fault and "FATAL" in said and "Reason: catalog_stale" in said  # a sign-in
        if query.get("closed") and not stopped and not is_refused:
            yield f"node {query['node'] + 1} at {query['time']}: {query['error']} for {query['request']}"


def wrong_charge(record: Record) -> Cases:
    for job, end in record.paid.items():
        charged, asked = units(end["reply"]["charged"]), end["reply"]["receipt"]["request"]
        wide = "wide" in end["reply"]["receipt"]["release"]
        sent = record.asked[job]["request"] if job in record.asked else asked
        rounding = 20 if "regression" in sent["sql"] else 1  # a fit rounds the cost of each pass down
        if charged > units(sent["rho"]) or (charged < units(sent["rho"]) - rounding and not wide):
            yield f"{job} asked for {sent['rho']} and paid {end['reply']['charged']}"
        if sent.get("project") != asked.get("project") or (wide and sent.get("daily")):
            yield f"{job} sent {sent}, and paid for {asked}"


def minority_granted(record: Record) -> Cases:
    for cut in (fault["detail"] for fault in record.of("fault") if fault["name"] == "cut_zone"):
        for job, end in record.paid.items():
            if job in record.asked and cut["cut"] < record.first_sent(job) and end["time"] < cut["healed"]:
                calls = [call for call in record.calls[job] if call["sent"] < end["time"]]
                if all(call["node"] in cut["side"] for call in calls):
                    yield f"{job} was answered by the nodes {cut['side']} alone"


def no_reason(record: Record) -> Cases:
    for call in record.of("call"):
        if call["status"] > 200:
            reason = json.loads(call["text"]).get("reason", {}) if call["text"].startswith("{") else {}
            if not (reason.get("code") and reason.get("message")) or call["status"] == 500:
                yield f"{call}"


def hold_outlived(record: Record) -> Cases:
    """A hold has 30 seconds, from the end of any major fault but a split, in which vetoes end it."""
    episodes = [
        e for e in record.of("episode") if "two_stores_away" in e["names"] or "split" not in e["names"]
    ]
    for seen in record.of("holds"):
        major = [e for e in episodes if not e["minor"] and e["began"] < seen["time"]]
        for hold in seen["holds"]:
            since = datetime.datetime.fromisoformat(hold["since"]).timestamp()
            if seen["sent"] - max([since] + [episode["mended"] for episode in major]) > 30:
                yield f"{hold} was there at {seen['sent']}"


def ended_wrongly(record: Record) -> Cases:
    """A job is cancelled only for a stated cause, and expires no sooner than its patience."""
    for job, asked in record.asked.items():
        if not (end := record.ends.get(job)):
            continue
        waited = end["time"] - record.first_sent(job)
        asked_to = any(
            call["method"] == "DELETE" and call["sent"] < end["time"] for call in record.calls[job]
        )
        lost_right = record.streams[f"{asked['dataset']}/token/{job[0]}"] or "project" in asked["request"]
        if end["state"] == "abandoned" or (end["state"] == "cancelled" and not (asked_to or lost_right)):
            yield f"{job}: {end['text']}"
        if end["state"] == "expired" and waited < asked["request"].get("patience", 86400):
            yield f"{job} expired within {waited:.1f} s"


def revoked_served(record: Record) -> Cases:
    changes = [change for change in record.of("change") if change["kind"] == "token" and change["confirmed"]]
    ended = {(change["stream"].split("/")[-1], change["ended"]): change["time"] for change in changes}
    for call in record.of("call"):
        revoked = ended.get((call["user"], call["token"]), float("inf"))
        if call["status"] in (200, 202) and call["sent"] > revoked:
            yield f"{call['id']} was served {call['sent'] - revoked:.1f} s after the revocation"
        if call["status"] == 401 and not call["user"].endswith("passing"):
            yield f"a good token was denied: {call}"


def not_a_member(record: Record) -> Cases:
    """A project pays only for its members while it is open, and never turns one away as a stranger."""
    for job, end in record.ends.items():
        if job in record.asked and (project := record.asked[job]["request"].get("project")):
            stream = f"{record.asked[job]['dataset']}/project/{project}"
            members = [[], *(change["members"] for change in record.streams[stream])]
            was = {job[0] in members[n] for n in record.possible(stream, record.first_sent(job), end["time"])}
            if job in record.paid and True not in was:
                yield f"{project} paid for {job}"
            if False not in was and any(
                "not_in_project" in c["text"] for c in record.calls[job] if c["sent"] <= end["sent"]
            ):
                yield f"{project} turned {job} away"


def security_log(record: Record) -> Cases:
    """No disk is lost after the last restore, so the log has every read of a job since. It has no token."""
    text = json.dumps(record.files["security.log"])
    if re.search("ration_[A-Z2-7]{26}", text):
        yield "the log has a token"
    logged = set(re.findall(r"/v1/jobs/([\w-]+)", text))
    for stage in record.of("stage")[1:]:
        read = {call["id"] for call in record.of("call") if call["sent"] > stage["time"] and call["status"]}
        yield from (f"the log lacks {job}" for job in read - logged)


RULES: list[Callable[[Record], Cases]] = [
    *(unfinished, verdict, retry_differs, job_lost, doors_differ, wrong_charge, minority_granted, no_reason),
    *(hold_outlived, ended_wrongly, revoked_served, not_a_member, security_log, connection_closed),
    *(values.wrong_value, values.wrong_view, values.intervals_miss, values.false_certainty),
    *(accounts.over_cap, accounts.spend_fell, accounts.released_uncharged, accounts.charges_differ),
    *(accounts.spend_differs, accounts.over_reserve, accounts.over_limit, waits.starved),
]


def broken(record: Record) -> dict[str, list[str]]:
    return {rule.__name__: cases for rule in RULES if (cases := list(rule(record)))}


def summary(record: Record) -> Iterator[str]:
    receipts = [end["reply"]["receipt"] for end in record.paid.values()]
    again = sum(call["state"] == "answered" for calls in record.calls.values() for call in calls)
    kinds = {
        "paid": len(receipts),
        "wide": sum("wide" in receipt["release"] for receipt in receipts),
        "sliced": sum("slice" in receipt["release"] for receipt in receipts),
        "by projects": sum("project" in receipt["request"] for receipt in receipts),
        "free": len(record.answers) - len(receipts),
        "retries": again - len(record.answers),
        "through PostgreSQL": sum("rows" in query for query in record.of("query")),
        "exact values": sum(seen.dataset == "exact" for seen in values.sightings(record)),
    }
    yield f"Jobs: {len(record.calls)} {dict(Counter(end['state'] for end in record.ends.values()))} {kinds}"
    yield waits.summary(record)
    codes = Counter(
        json.loads(c["text"])["reason"]["code"] for c in record.of("call") if '"reason"' in c["text"]
    )
    yield f"Reasons: {dict(codes.most_common())}"
    yield f"Changes: {dict(Counter(change['kind'] for change in record.of('change')))}"
    for balance in record.of("balance"):
        if balance.get("stage") == "settled":
            full = sum(b["spent"] + b["reserved"] > 0.98 * b["cap"] for b in balance["blocks"])
            yield f"Days of {balance['dataset']} with under 2% left: {full} of {len(balance['blocks'])}"
    paid = sorted(end["time"] for end in record.paid.values())
    for episode in record.of("episode"):
        span = [
            episode["began"],
            *(t for t in paid if episode["began"] < t < episode["time"]),
            episode["time"],
        ]
        silence, names = max(b - a for a, b in pairwise(span)), "+".join(episode["names"])
        lasted, healing = episode["mended"] - episode["began"], episode["time"] - episode["mended"]
        answers = f"{len(span) - 2} paid, longest gap {silence:.1f} s"
        yield f"  {names}: {lasted:.0f} s, healed in {healing:.0f}, {answers}"
