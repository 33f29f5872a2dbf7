"""A waiting cohort is cancelled by a new code that its WHERE rules out.

Promise 5. A job keeps the schema of its submission, so it must not run on rows with a newer code that it
should count. Only for a plain scan can the planner show that there are none (MayMissRows in internal/query).
In the control, the code is added before the job is sent.
"""

import json

from lab import CONTROL, Cluster, verdict, write
from steps import DAY, until

SQL = """SELECT COUNT(*) FROM (
  SELECT patient_id FROM visits WHERE kind = 'routine' GROUP BY patient_id HAVING COUNT(*) > 1) AS frequent"""
DAYS = ("--from", DAY, "--to", DAY)
cluster = Cluster(nodes=1, replicas=1)


def declare(verb: str, *kinds: str) -> None:
    visits = {"day": {"column": "day"}, "columns": {"kind": {"type": "category", "values": kinds}}}
    schema = {"name": "health", "cap": {"rho": 24000}, "tables": {"visits": visits | {"rows_per_day": 2}}}
    unit = {"column": "patient_id", "days_per_year": 24}
    cluster.cli("dataset", verb, write("health.yaml", json.dumps(schema | {"unit": unit})))


def load(row: str, *flags: str) -> None:
    cluster.cli("load", "health", write("visits.csv", f"patient_id,day,kind\n{row}\n"), *DAYS, *flags)


declare("create", "emergency", "routine")
load(f"1,{DAY},routine")
ann = cluster.user("ann")
if CONTROL:
    declare("update", "emergency", "routine", "dental")
assert cluster.decided_job(ann, "waits", SQL, DAY, DAY, wait=0, rho=800)[0] == 202
if not CONTROL:
    declare("update", "emergency", "routine", "dental")
load(f"2,{DAY},dental", "--append")
cluster.cli("dataset", "unlock", "health", *DAYS, "--fraction", 1)
code, reply = until(
    lambda: (got := cluster.http("GET", "/v1/jobs/waits?wait=5", ann))[0] in (200, 410) and got
)
verdict(code == 200, f"a job that fits, and needs none of the new rows, is {reply['state']}")
