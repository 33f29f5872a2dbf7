"""Frauds, each of which makes a copy of a true record break one promise. The named rule must notice."""

import json
from collections.abc import Callable
from typing import Any

import rules
import values
import world
from record import LIMITED, Event, Record

FRAUDS: list[tuple[str, Callable[[Record, Record], None]]] = []


def fraud(rule: str) -> Callable[[Callable[[Record, Record], None]], None]:
    """A fraud reads the true record, and changes a copy that shares its events."""
    return lambda change: FRAUDS.append((rule, change))


def missed(record: Record, broken: dict[str, list[str]]) -> list[str]:
    names = []
    for name, change in FRAUDS:
        copy = Record(list(record.events), {file: list(lines) for file, lines in record.files.items()})
        change(record, copy)
        rule = next(rule for rule in rules.RULES if rule.__name__ == name)
        if all(case in broken.get(name, ()) for case in rule(copy)):
            names.append(change.__name__)
    return names


def paid(record: Record, question: str = "", user: str = "exact0", wide: bool = False) -> Event:
    """The first such answer over HTTP that was paid for."""
    return next(
        end
        for job, end in record.paid.items()
        if job in record.asked and job[0].startswith(user)
        if question in ("", record.asked[job]["question"])
        if not wide or "wide" in end["reply"]["receipt"]["release"]
    )


def refuse(copy: Record, end: Event, **other_price: Any) -> None:
    """Has a job that ran, and so did fit, be refused in its place."""
    price = end["reply"]["receipt"]["release"] | other_price
    copy.events.insert(0, end | {"status": 422, "text": ending("refused")})
    copy.events.append(end | {"event": "price", "text": json.dumps(price)})


def delay(record: Record, copy: Record, end: Event) -> None:
    earlier = record.first_sent((end["user"], end["id"])) - 360 - record.excused(0, end["time"])
    copy.events.insert(0, end | {"status": 202, "sent": earlier, "time": earlier})


def call_again(copy: Record, end: Event, **changed: Any) -> None:
    later = copy.events[-1]["time"] + 1
    copy.events.append(end | {"sent": later, "time": later} | changed)


def swap(events: list[Event], chosen: Callable[[Event], Any], change: Callable[[Event], Event]) -> None:
    events[:] = [change(event) if chosen(event) else event for event in events]


def reword(copy: Record, end: Event, **changed: Any) -> None:
    text = json.dumps(end["reply"] | changed)
    swap(copy.events, lambda event: event.get("text") == end["text"], lambda event: event | {"text": text})


def last_balance(record: Record, copy: Record, change: Callable[[Event], Event]) -> None:
    balance = record.of("balance")[-1]
    swap(copy.events, lambda e: e is balance, lambda e: e | {"blocks": [b | change(b) for b in e["blocks"]]})


def forget(record: Record, copy: Record, chosen: Callable[[Event], Any]) -> None:
    """Makes one change, from the middle of the round, do nothing."""
    changes = [c for c in record.of("change") if c["stream"].startswith("exact/") and chosen(c)]
    nothing = {"rows": [], "pairs": [], "erased": [], "kind": "upkeep" if "pairs" in changes[0] else "append"}
    swap(copy.events, lambda event: event is changes[len(changes) // 3], lambda event: event | nothing)


def ending(state: str, code: str = "other") -> str:
    return json.dumps({"id": "", "state": state, "reason": {"code": code, "message": "a reason"}})


@fraud("over_cap")
def a_day_passes_its_cap(record: Record, copy: Record) -> None:
    last_balance(record, copy, lambda block: {"spent": block["cap"] + 1, "unlocked": block["cap"] + 1})


@fraud("over_cap")
def wide_charges_pass_the_share(record: Record, copy: Record) -> None:
    last_balance(record, copy, lambda block: {"wide": block["cap"] // 2 + 1})


@fraud("spend_fell")
def a_restore_gives_back_the_last_digit(record: Record, copy: Record) -> None:
    last_balance(record, copy, lambda block: {"spent": block["spent"] - 1})


@fraud("spend_differs")
def a_restore_costs_the_last_digit(record: Record, copy: Record) -> None:
    last_balance(record, copy, lambda block: {"spent": block["spent"] + 1})


@fraud("released_uncharged")
def answers_leave_before_their_charges(record: Record, copy: Record) -> None:
    swap(copy.events, lambda event: event["event"] == "call", lambda call: call | {"time": call["time"] - 5})


@fraud("charges_differ")
def a_shard_lacks_its_part_of_a_wide_charge(record: Record, copy: Record) -> None:
    lines = copy.files["real.restored"]
    start = next(
        n for n, line in enumerate(lines) if "wide" in line and line["type"] == "charge" and "job" not in line
    )
    lines[start] = lines[start] | {"analyst": 2147483647}  # which the rule passes over


@fraud("charges_differ")
def a_charge_has_no_answer(record: Record, copy: Record) -> None:
    job = paid(record)["id"]
    copy.events[:] = [event for event in copy.events if event.get("id") != job]


@fraud("hold_outlived")
def a_hold_stays(record: Record, copy: Record) -> None:
    later = copy.events[-1]["time"] + 31
    copy.events.append(
        {"event": "holds", "sent": later, "time": later, "holds": [{"since": "2020-01-01T00:00Z"}]}
    )


@fraud("retry_differs")
def a_retry_has_another_byte(record: Record, copy: Record) -> None:
    call_again(copy, paid(record), text=paid(record)["text"] + " ")


@fraud("retry_differs")
def an_answered_job_is_cancelled(record: Record, copy: Record) -> None:
    call_again(copy, paid(record), status=410, text=ending("cancelled"))


@fraud("job_lost")
def a_node_denies_a_job(record: Record, copy: Record) -> None:
    call_again(copy, paid(record), status=404, text="{}")


@fraud("job_lost")
def a_list_lacks_a_job(record: Record, copy: Record) -> None:
    swap(
        copy.events,
        lambda event: event["event"] == "list",
        lambda event: event | {"jobs": event["jobs"][:-9]},
    )


@fraud("minority_granted")
def a_zone_answers_alone(record: Record, copy: Record) -> None:
    end = paid(record)
    calls = record.calls[end["user"], end["id"]]
    cut = {"side": [call["node"] for call in calls], "cut": 0, "healed": end["time"] + 1}
    copy.events.append({"event": "fault", "name": "cut_zone", "detail": cut})


@fraud("no_reason")
def a_job_waits_unexplained(record: Record, copy: Record) -> None:
    call_again(copy, paid(record), status=202, text='{"state": "waiting"}')


@fraud("starved")
def a_job_waits_for_six_minutes(record: Record, copy: Record) -> None:
    delay(record, copy, paid(record))


@fraud("starved")
def a_wide_job_waits_for_six_minutes_though_all_is_unlocked(record: Record, copy: Record) -> None:
    delay(record, copy, paid(record, user="real0", wide=True))
    copy.events.insert(0, record.of("balance")[-1] | {"time": 0})


@fraud("starved")
def a_job_that_fits_is_refused(record: Record, copy: Record) -> None:
    refuse(copy, paid(record))


@fraud("starved")
def a_wide_job_that_fits_the_real_cap_is_refused(record: Record, copy: Record) -> None:
    refuse(copy, paid(record, user="real0", wide=True))


@fraud("starved")
def a_wide_job_that_fits_its_project_is_refused(record: Record, copy: Record) -> None:
    refuse(copy, paid(record, user="exact-member", wide=True))


@fraud("starved")
def a_refusal_rests_on_a_false_price(record: Record, copy: Record) -> None:
    refuse(copy, paid(record, user="real0", wide=True), cost=1)


@fraud("starved")
def a_wide_job_that_fits_the_real_cap_is_left_waiting(record: Record, copy: Record) -> None:
    end = paid(record, user="real0", wide=True)
    call_again(copy, end, status=202)
    swap(
        copy.files["real.settled"],
        lambda line: line.get("millis", 0) > 1000 * end["time"],  # later jobs have taken nothing
        lambda charge: charge | {"cost": 0, "slice": None, "wide": charge | {"cost": 0}},
    )


@fraud("ended_wrongly")
def a_job_expires_early(record: Record, copy: Record) -> None:
    copy.events.insert(0, paid(record) | {"status": 410, "text": ending("expired")})


@fraud("wrong_charge")
def a_job_pays_more_than_it_asked(record: Record, copy: Record) -> None:
    reword(copy, paid(record), charged=6)


@fraud("wrong_charge")
def a_count_pays_a_little_less_than_it_asked(record: Record, copy: Record) -> None:
    end = paid(record, question="sites")
    reword(copy, end, charged=end["reply"]["charged"] - 5e-12)


@fraud("wrong_value")
def a_study_is_half_a_family_off(record: Record, copy: Record) -> None:
    end = paid(record, question="rate")
    (events, *rest), (ends, *others) = end["reply"]["rows"][0], end["reply"]["intervals"][0]
    more = world.CLONES / 2
    reword(copy, end, rows=[[events + more, *rest]], intervals=[[[end + more for end in ends], *others]])


@fraud("wrong_value")
def a_load_is_lost(record: Record, copy: Record) -> None:
    forget(record, copy, lambda change: change["stream"].endswith("north"))


@fraud("wrong_value")
def an_erasure_is_lost(record: Record, copy: Record) -> None:
    swap(copy.events, lambda event: event.get("kind") == "upkeep", lambda change: change | {"erased": []})


@fraud("wrong_value")
def a_merge_is_lost(record: Record, copy: Record) -> None:
    swap(copy.events, lambda event: event.get("kind") == "upkeep", lambda change: change | {"pairs": []})


@fraud("wrong_value")
def loads_bind_three_seconds_late(record: Record, copy: Record) -> None:
    def earlier(change: Event) -> Event:
        return change | {"began": change["began"] - 3, "time": change["began"] - 3}

    swap(copy.events, lambda event: event.get("stream") in ("exact/north", "exact/south"), earlier)


@fraud("intervals_miss")
def intervals_are_too_narrow(record: Record, copy: Record) -> None:
    def narrow(call: Event) -> Event:
        reply = json.loads(call["text"])
        reply["intervals"] = [
            [
                ends and [end and (end + value) / 2 for end in ends] if value else ends
                for value, ends in zip(*row, strict=True)
            ]
            for row in zip(reply["rows"], reply["intervals"], strict=True)
        ]
        return call | {"text": json.dumps(reply)}

    swap(copy.events, lambda event: '"intervals"' in event.get("text", ""), narrow)


def certain(record: Record, copy: Record) -> None:
    """Has a curve under the real cap say that surely nobody was at risk, where the noise can't hide them."""
    curves = (end for job, end in record.paid.items() if job in record.asked and job[0].startswith("real"))
    end = max(
        (end for end in curves if record.asked[end["user"], end["id"]]["question"] == "curve"),
        key=lambda end: end["reply"]["intervals"][0][1][0],
    )
    (day, _, *rest), (key, _, *others) = end["reply"]["rows"][0], end["reply"]["intervals"][0]
    rows, intervals = [[day, 0, *rest]], [[key, [0, 0], *others]]
    reword(
        copy, end, rows=rows + end["reply"]["rows"][1:], intervals=intervals + end["reply"]["intervals"][1:]
    )


@fraud("false_certainty")
def a_noisy_cell_is_certain(record: Record, copy: Record) -> None:
    certain(record, copy)


@fraud("wrong_value")
def a_count_that_is_cut_at_zero_is_far_off(record: Record, copy: Record) -> None:
    certain(record, copy)


@fraud("connection_closed")
def a_running_node_closes_a_connection(record: Record, copy: Record) -> None:
    query, later = record.of("query")[0], copy.events[-1]["time"] + 1
    lost = {"sqlstate": None, "error": "server closed the connection unexpectedly", "closed": True}
    copy.events.append(query | lost | {"sent": later, "time": later})


@fraud("connection_closed")
def a_healthy_node_refuses_a_sign_in(record: Record, copy: Record) -> None:
    query, later = record.of("query")[0], copy.events[-1]["time"] + 1
    refused = {"sqlstate": None, "error": "FATAL: Reason: catalog_stale", "closed": True}
    copy.events.append(query | refused | {"sent": later, "time": later})


@fraud("wrong_view")
def a_job_reads_a_replaced_view(record: Record, copy: Record) -> None:
    seen = next(seen for seen in values.sightings(record) if seen.user == "exact0" and seen.edition())
    newer = {"began": seen.since - 1, "time": seen.since - 1, "confirmed": True, "edition": 999999}
    swap(copy.events, lambda event: event.get("edition") == seen.edition(), lambda change: change | newer)


@fraud("doors_differ")
def the_doors_show_other_rows(record: Record, copy: Record) -> None:
    query = next(query for query in record.of("query") if "rows" in query)
    copy.events.append(query | {"rows": [[-1]]})


@fraud("doors_differ")
def a_repeated_query_pays_again(record: Record, copy: Record) -> None:
    call_again(copy, next(end for job, end in record.paid.items() if job[1].startswith("pg-")), id="pg-again")


@fraud("not_a_member")
def a_removed_member_is_paid_for(record: Record, copy: Record) -> None:
    swap(copy.events, lambda event: event.get("kind") == "members", lambda change: change | {"members": []})


@fraud("over_reserve")
def a_project_passes_its_reserve(record: Record, copy: Record) -> None:
    def smaller(event: Event) -> Event:
        return event | {"shown": json.dumps(json.loads(event["shown"]) | {"rho": 1e-6})}

    swap(copy.events, lambda event: event["event"] == "project", smaller)


@fraud("over_reserve")
def others_take_a_reserve(record: Record, copy: Record) -> None:
    last_balance(record, copy, lambda block: {"reserved": block["cap"] - block["spent"] + 1})


@fraud("over_limit")
def an_analyst_passes_a_limit(record: Record, copy: Record) -> None:
    names = {LIMITED: "real0", "real0": LIMITED}
    swap(
        copy.files["real.restored"],
        lambda line: line.get("user") in names,
        lambda c: c | {"user": names[c["user"]]},
    )


@fraud("revoked_served")
def a_revoked_token_reads_a_job(record: Record, copy: Record) -> None:
    call_again(copy, paid(record), user="exact-passing", token=0)


@fraud("security_log")
def the_log_lacks_a_read(record: Record, copy: Record) -> None:
    job = paid(record)["id"]
    copy.files["security.log"][:] = [line for line in record.files["security.log"] if job not in str(line)]


@fraud("verdict")
def a_verifier_rejects_the_ledger(record: Record, copy: Record) -> None:
    copy.events.append({"event": "verdict", "what": "audit", "code": 1, "said": "REJECTED"})
