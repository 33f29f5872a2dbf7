"""Spoils a sound record as a faulty cluster would, to show that the checker notices."""

import json
from typing import Any

from questions import LAST_COST


def spoil(record: list[dict[str, Any]], exports: dict[str, list[dict[str, Any]]]) -> set[str]:
    """Returns the rules that must now be broken."""

    def first(event: str, **fields: Any) -> dict[str, Any]:
        return next(e for e in record if e["event"] == event and fields.items() <= e.items())

    # A cancellation has the status 200 too.
    answers = [e for e in record if e["event"] == "reply" and e["status"] == 200 and e["method"] != "DELETE"]
    # A retry gets other bytes.
    reply = next(e for e in answers if e["request"]["rho"] == LAST_COST)
    record.append(reply | {"text": reply["text"] + " ", "sent": float("inf")})
    # A load stores other rows than it was given.
    load = first("change", dataset="wide", table="labs")
    load["rows"] = load["rows"][::2]
    # A change is confirmed, and then forgotten.
    record.append(load | {"time": float("inf")})
    # A source's visits are removed at once, and jobs go on reading them.
    last = next(e for e in reversed(exports["wide"]) if e["type"] == "change")
    load = first("change", dataset="wide", table="visits") | {"actor": "nobody", "rows": []}
    record.append(load | {"report": {"version": last["version"] + 1}})
    exports["wide"].append(load | {"type": "change", "kind": "load", "version": last["version"] + 1})
    # A job is charged twice.
    exports["wide"].append(next(e for e in exports["wide"] if e.get("job") == reply["job"]))
    # The ledger shows less than the answers cost, or the answers cost more than the cap.
    for dataset, field in (("wide", "spent"), ("real", "cap")):
        for line in exports[dataset]:
            if line["type"] == "block":
                line[field] = "0"
    # Wide charges pass the share on a day that is not loaded.
    block = max((line for line in exports["study"] if line["type"] == "block"), key=lambda line: line["day"])
    block["wide"] = block["cap"]
    # One shard has lost a reserve.
    del first("projects")["projects"][0]["left"][-1]
    record.append({"event": "shut_out", "by": "rule", "job": "in", "status": 200})
    record.append(
        {
            "event": "postgres",
            "time": 0,
            "sent": 0,
            "analyst": reply["analyst"],
            "job": reply["job"],
            "rows": [],
        }
    )
    # A job joins one folder's patients to another's calls.
    joined = next(e for e in answers if e["dataset"] == "folders")
    mixture = json.loads(joined["text"]) | {"rows": [[False, 200], [True, 200]]}
    record.append(joined | {"job": "mixed", "text": json.dumps(mixture)})
    # A job is never resolved.
    record.append(reply | {"job": "lost", "status": 202, "text": json.dumps({"state": "waiting"})})
    return {
        *(
            "outcome_changed",
            "wrong_value",
            "change_lost",
            "stale_value",
            "wrong_charge",
            "released_uncharged",
        ),
        *("over_cap", "over_share", "withdrawn_served", "postgres_differs", "unresolved", "no_reason"),
        *("split_reservation", "half_a_folder"),
    }
