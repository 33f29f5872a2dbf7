"""Two hospitals each number their visits from 1, which a key allows, since it holds only within a source.
COUNT(DISTINCT visit_id) is 400, the number of real visits. PostgreSQL says 200.

The control gives each hospital its own numbers.
"""

import json

import lab

DAY = "2026-12-01"
cluster = lab.Cluster(nodes=1, replicas=1)
schema = {
    "name": "k",
    "cap": {"rho": 1000000},
    "unlock": "immediate",
    "day": {"column": "day"},
    "key": "visit_id",
    "unit": {"column": "patient_id", "days_per_year": 4, "burst": 2, "rows_per_day": 1},
    "columns": {"visit_id": {"type": "id"}},
}
cluster.cli("dataset", "create", lab.write("k.yaml", json.dumps(schema)))
for source, base in (("x", 0), ("y", 1000)):
    cluster.cli("source", "declare", "k", source, "--ids", "own")
    rows = "".join(f"{base + i},{DAY},{i + base * lab.CONTROL}\n" for i in range(1, 201))
    cluster.cli(
        "load",
        "k",
        lab.write(source + ".csv", "patient_id,day,visit_id\n" + rows),
        "--from",
        DAY,
        "--to",
        DAY,
        "--source",
        source,
    )
status, job = cluster.decided_job(
    cluster.user("ada"), "count", "SELECT COUNT(DISTINCT visit_id) FROM k", DAY, DAY, rho=5000
)
assert status == 200, job
true = 400 if lab.CONTROL else 200
lab.verdict(job["rows"] == [[true]], f"it counts {job['rows']} of {true}")
