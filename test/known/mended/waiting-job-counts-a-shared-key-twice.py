"""A job waits for budget while a second hospital first loads. Both number their visits from 1.
COUNT(DISTINCT visit_id) was then charged, and gave 400 for 200, though a new job is refused.
So was a job that waited while its steward took `global: true` back.

A job that names the patient too must still run, and so must one whose key became global while it waited.

The control leaves out the second hospital.
"""

from typing import Any

from lab import CONTROL, Cluster, verdict
from waiting_site import ask, day, declare, fetch, load

DAY = day(0)
cluster = Cluster(nodes=1, replicas=1)
ada = cluster.user("ada")


def schema(name: str, is_global: bool) -> dict[str, Any]:
    return {
        "name": name,
        "cap": {"rho": 1000000},
        "day": {"column": "day"},
        "key": "visit_id",
        "unit": {"column": "patient_id", "days_per_year": 4, "burst": 2, "rows_per_day": 1},
        "columns": {"visit_id": {"type": "id", "global": is_global}},
    }


def send(name: str, source: str) -> None:
    if source == "x" or not CONTROL:
        cluster.cli("source", "declare", name, source, "--ids", "own")
        rows = [(n, DAY, n) for n in range(1, 201)]
        load(cluster, name, "patient_id,day,visit_id", rows, DAY, DAY, "--source", source)


def queue(name: str, counted: str = "visit_id") -> None:
    job = ask(cluster, ada, name, f"SELECT COUNT(DISTINCT {counted}) FROM {name}", DAY, DAY, 0, rho=200000)
    assert job["state"] == "waiting", job


def outcome(name: str) -> Any:
    cluster.cli("dataset", "unlock", name, "--from", DAY, "--to", DAY, "--fraction", 1)
    while (job := fetch(cluster, ada, name, wait=30) or {}).get("state") in (None, "waiting", "unavailable"):
        pass
    return job["rows"][0][0] if job["state"] == "answered" else job["state"]


for name in ("joined", "paired", "vouched", "retracted"):
    declare(cluster, schema(name, name == "retracted"))
    send(name, "x")
send("retracted", "y")
for name in ("joined", "vouched", "retracted"):
    queue(name)
queue("paired", "(patient_id, visit_id)")
declare(cluster, schema("vouched", True), "update")
declare(cluster, schema("retracted", False), "update")
for name in ("joined", "paired", "vouched"):
    send(name, "y")
got = [outcome(name) for name in ("joined", "retracted", "paired", "vouched")]
verdict(got == ([200] * 4 if CONTROL else ["cancelled", "cancelled", 400, 400]), f"they give {got}")
