#!/usr/bin/env python3
# known: slow
"""A job that waited through the upgrade from 0.2.0 is charged and answered with a long `numeric` rounded.

It builds 0.2.0 from the repository's history. The control writes the same boundary as a division.
"""

import json
import subprocess

from lab import CONTROL, SRC, TMP, Cluster, verdict, write
from steps import DAY, healthy, until

OLD = TMP / "ration-0.2.0"
(TMP / "source").mkdir()
source = subprocess.check_output(["git", "archive", "1f58b1b"], cwd=SRC)
subprocess.run(["tar", "-x"], cwd=TMP / "source", input=source, check=True)
subprocess.run(["go", "build", "-o", OLD, "./cmd/ration"], cwd=TMP / "source", check=True)

c = Cluster(nodes=1, replicas=1, binary=str(OLD))
schema = {
    "name": "visits",
    "cap": {"rho": 1000},
    "unit": {"column": "patient_id", "rows_per_day": 1},
    "day": {"column": "visit_date", "zone": "UTC"},
    "columns": {"age": {"type": "integer", "min": 0, "max": 110}},
}
c.cli("dataset", "create", write("visits.yaml", json.dumps(schema)))
file = write("visits.csv", "patient_id,visit_date,age\n" + "".join(f"{p},{DAY},3\n" for p in range(500)))
c.cli("load", "visits", file, "--from", DAY, "--to", DAY)
ann = c.user("ann")
condition = "age / 3.0 <= 1" if CONTROL else "age * 0.33333333333333333333 < 1"
sql = f"SELECT COUNT(*) FROM visits WHERE {condition}"
queued = c.job(ann, "j", sql, DAY, DAY, wait=0, rho=900)
assert queued[0] == 202, queued
c.up.terminate()
c.up.wait()

c = Cluster(nodes=1, replicas=1)
healthy(c)
c.cli("dataset", "unlock", "visits", "--from", DAY, "--to", DAY, "--fraction", 1)
status, job = until(lambda: (reply := c.http("GET", "/v1/jobs/j", ann))[0] not in (0, 202, 503) and reply)
if status != 200:
    verdict(not job.get("charged"), f"the job ended with {job}")
verdict(job["rows"] == [[500]], f"PostgreSQL counts 500, and the job {job['rows']}, with {job.get('notes')}")
