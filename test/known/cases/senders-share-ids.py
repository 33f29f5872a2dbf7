#!/usr/bin/env python3
"""Two hospitals that each number their patients from 1 store 400 of their 700 rows.

Appended rows with equal values pass for repeats. Without --append, one user's files pass for a correction.
"""

from lab import Cluster, verdict, write

DAY = "2020-12-01"
c = Cluster(nodes=1, replicas=1)
counts = {}
for name, flags in ("appended", ["--append"]), ("replaced", []):
    c.create(name, {"age": {"type": "integer", "min": 0, "max": 110}})
    for patients in 300, 400:
        rows = "".join(f"{p + 1},{DAY},{40 if flags else patients // 10}\n" for p in range(patients))
        file = write("v.csv", "patient_id,visit_date,age\n" + rows)
        load = c.cli("load", name, file, "--from", DAY, "--to", DAY, *flags, check=patients == 300)
    if load.returncode == 0:
        counts[name] = c.decided_job(c.admin, name, f"SELECT COUNT(*) FROM {name}", DAY, DAY, rho=1000)[1][
            "rows"
        ]
verdict(all(count == [[700]] for count in counts.values()), f"700 rows count {counts}")
