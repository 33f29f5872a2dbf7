"""100 newborns' lab results are filed under their mothers' visits, beside 100 other patients' own.
The load does not stop, and a join on visit_id leaves the newborns' results out.
PostgreSQL counts 200, and Ration 100.

With --placeholder, each of 30 nights has 4 results with visit_id 0.
COUNT(DISTINCT visit_id) is then 720 against 601.
The control gives every result a visit of its own patient.
"""

import json
import sys

import lab

cluster = lab.Cluster(nodes=1, replicas=1)
ID = {"visit_id": {"type": "id"}}
schema = {
    "name": "h",
    "cap": {"rho": 1000000},
    "unlock": "immediate",
    "unit": {"column": "patient_id", "days_per_year": 4, "burst": 2},
    "tables": {
        "visits": {"day": {"column": "day"}, "rows_per_day": 1, "key": "visit_id", "columns": ID},
        "labs": {"day": {"column": "day"}, "rows_per_day": 1, "columns": ID},
    },
}
cluster.cli("dataset", "create", lab.write("h.yaml", json.dumps(schema)))
(lab.TMP / "night").mkdir()


def load(day, visits, labs):
    for table, rows in (("visits", visits), ("labs", labs)):
        lab.write(
            f"night/{table}.csv", "patient_id,day,visit_id\n" + "".join(f"{p},{day},{v}\n" for p, v in rows)
        )
    done = cluster.cli("load", "h", lab.TMP / "night", "--from", day, "--to", day, check=False)
    if done.returncode:
        lab.verdict("another patient" in done.stderr, "the load stops: " + done.stderr[:200])


if "--placeholder" in sys.argv:
    last, seen = "2026-12-30", set()
    for night in range(1, 31):
        own = [(night * 24 + i, night * 24 + i) for i in range(24)]
        labs = [(p, v if i >= 4 or lab.CONTROL else 0) for i, (p, v) in enumerate(own)]
        seen |= {v for _, v in labs}
        load(f"2026-12-{night:02}", own, labs)
    sql, true = "SELECT COUNT(DISTINCT visit_id) FROM labs", len(seen)
else:
    last, own = "2026-12-01", [(p, p) for p in range(1, 201)]
    load(last, own, [(p if p <= 100 or lab.CONTROL else p + 1000, v) for p, v in own])
    sql, true = "SELECT COUNT(*) FROM labs JOIN visits USING (visit_id)", 200
status, job = cluster.decided_job(cluster.user("ada"), "count", sql, "2026-12-01", last, rho=5000)
assert status == 200, job
lab.verdict(job["rows"] == [[true]], f"{sql} gives {job['rows']} of {true}")
