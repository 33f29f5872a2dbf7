"""An outer mean over two facts about a patient's day must not be refused as "too long to plan".

The control groups by the patient alone.
"""

import json

import lab

FIRST, LAST = "2026-01-01", "2026-03-31"
cluster = lab.Cluster(nodes=1, replicas=1)
schema = {
    "name": "visits",
    "cap": {"rho": 1000000},
    "unlock": "immediate",
    "day": {"column": "day"},
    "unit": {"column": "patient_id", "days_per_year": 4, "burst": 2, "rows_per_day": 2},
    "columns": {
        "kind": {"type": "category", "values": ["out", "er", "in"]},
        "age": {"type": "integer", "min": 0, "max": 110},
    },
}
cluster.cli("dataset", "create", lab.write("s.yaml", json.dumps(schema)))
rows = "".join(f"{i + 1},{FIRST},{['out', 'er'][i % 2]},{[30, 70][i // 2 % 2]}\n" for i in range(400))
cluster.cli(
    "load", "visits", lab.write("v.csv", "patient_id,day,kind,age\n" + rows), "--from", FIRST, "--to", LAST
)
sql = f"""SELECT AVG(n) FROM (SELECT a, b, COUNT(*) AS n
          FROM (SELECT BOOL_AND(kind = 'out') AS a, MAX(age) >= 65 AS b
          FROM visits GROUP BY patient_id{"" if lab.CONTROL else ", day"}) p GROUP BY a, b) t"""
status, job = cluster.decided_job(cluster.user("ada"), "mean", sql, FIRST, LAST, rho=5000)
lab.verdict(job.get("rows") == [[100]], f"{status}: {job.get('rows') or job['reason']['message']}")
