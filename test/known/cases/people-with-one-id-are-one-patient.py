#!/usr/bin/env python3
"""Two hospitals each number their 300 patients from 1, and those 600 people count as 300.

With no source, one user's second file has just the first one's IDs, so it passes for a correction.
"""

from lab import Cluster, verdict, write

DAY = "2020-12-01"
c = Cluster(nodes=1, replicas=1)
c.create("visits", {"age": {"type": "integer", "min": 0, "max": 110}})
for age in 30, 40:
    rows = "".join(f"{p + 1},{DAY},{age}\n" for p in range(300))
    file = write("v.csv", "patient_id,visit_date,age\n" + rows)
    if c.cli("load", "visits", file, "--from", DAY, "--to", DAY, check=age == 30).returncode:
        verdict(True, "the second load stops")
count = c.decided_job(c.admin, "j", "SELECT COUNT(*) FROM visits", DAY, DAY, rho=1000)[1]["rows"]
verdict(count == [[600]], f"600 rows count {count}")
