"""Outer means must not count three groups that these rows can't fill: 0 different kinds, which takes empty
values; a key with two rows; and a BOOL_OR(true) that is false.

The control has the same groups, by keys that the planner follows.
"""

import json

import lab

DAY = "2026-12-01"
cluster = lab.Cluster(nodes=1, replicas=1)
ada = cluster.user("ada")
schema = {
    "name": "v",
    "cap": {"rho": 1000000},
    "unlock": "immediate",
    "day": {"column": "day"},
    "key": "visit_id",
    "unit": {"column": "patient_id", "days_per_year": 4, "burst": 2, "rows_per_day": 2},
    "columns": {"visit_id": {"type": "id"}, "kind": {"type": "category", "values": ["er", "in"]}},
}
cluster.cli("dataset", "create", lab.write("s.yaml", json.dumps(schema)))
visits = [(patient, "er") for patient in range(1, 201)] + [(patient, "in") for patient in range(1, 101)]
rows = "".join(f"{patient},{DAY},{i + 1},{kind}\n" for i, (patient, kind) in enumerate(visits))
cluster.cli(
    "load", "v", lab.write("v.csv", "patient_id,day,visit_id,kind\n" + rows), "--from", DAY, "--to", DAY
)
cases = [  # the key, its control, what it is grouped by, and PostgreSQL's mean
    ("COUNT(DISTINCT kind)", "COUNT(*)", "patient_id", 100),
    ("COUNT(*)", "MAX(1)", "visit_id", 300),
    ("BOOL_OR(true)", "MAX(1)", "patient_id", 200),
]
wrong = []
for i, (key, control, by, want) in enumerate(cases):
    inner = f"SELECT {control if lab.CONTROL else key} AS k FROM v GROUP BY {by}"
    sql = f"SELECT AVG(n) FROM (SELECT k, COUNT(*) AS n FROM ({inner}) p GROUP BY k) t"
    status, job = cluster.decided_job(ada, f"mean{i}", sql, DAY, DAY, rho=5000)
    assert status in (200, 400), job
    if status == 200 and job["rows"] != [[want]]:
        wrong.append(f"{inner}: {job['rows']} within {job['intervals']}, for {want}")
lab.verdict(not wrong, "; ".join(wrong) or "all are right or refused")
