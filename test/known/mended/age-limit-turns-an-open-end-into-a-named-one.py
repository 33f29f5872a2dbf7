"""Visits and labs are read from 1 December with no end, and visits are loaded further than labs. With
`v.day < born + 365 * 65`, the job is refused (free) for a day of labs that the query never names.
docs/sql.md says that an open end "stops where the loaded days run out in the first table", as it does
without the test of age.

Cause: the bounds of `born` give visits a last day in 2064, which pipeline/range.go loadedDays takes for a
written one. New today.

The control leaves out the test of age.
"""

import lab
from clients_pg import DAY, SEX, declare, load

cluster = lab.Cluster(nodes=1, replicas=1)
born = {"type": "date", "min": "1990-01-01", "max": "1999-12-31"}
declare(
    cluster,
    "clinic",
    {"visits": {"born": born}, "labs": {"sex": SEX}},
    unit={"column": "patient_id", "days_per_year": 8, "burst": 5},
)
load(cluster, "clinic", "visits", "day,born", {f"{DAY},1995-01-01": 100}, last="2026-12-04")
load(cluster, "clinic", "labs", "day,sex", {f"{DAY},F": 100})
age = "" if lab.CONTROL else "AND v.day < born + 365 * 65"
sql = (
    f"SELECT COUNT(*) FROM visits v JOIN labs l USING (patient_id) WHERE v.day >= '{DAY}' AND l.day "
    f">= '{DAY}' {age}"
)
status, job = cluster.http(
    "PUT", "/v1/jobs/count?wait=60", cluster.user("ada"), {"sql": sql, "rho": 5000}, timeout=90
)
lab.verdict(status == 200, f"{status} {job.get('rows') or job.get('reason')}")
