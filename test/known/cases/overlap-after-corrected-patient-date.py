#!/usr/bin/env python3
"""The same visits are stored twice if they are appended again after a patient's date was corrected.

The column counts from that date to one of the visit's, and a block keeps only the difference.
"""

from lab import CONTROL, Cluster, verdict, write

DAY = "2026-12-01"
c = Cluster(nodes=1, replicas=1)
wait = {"type": "integer", "min": 0, "max": 99, "days_between": ["patients.diagnosed", "resulted"]}
c.create("visits", {"wait": wait}, patients={"key": "id"}, unit={"column": "patient_id", "rows_per_day": 2})
rows = "".join(f"{p},{DAY},2026-12-03\n" for p in range(100))
visits = write("visits.csv", "patient_id,visit_date,resulted\n" + rows)
for diagnosed in "2026-11-01", "2026-11-01" if CONTROL else "2026-11-02":
    patients = write("patients.csv", "id,diagnosed\n" + "".join(f"{p},{diagnosed}\n" for p in range(100)))
    c.cli("load", "visits", visits, "--from", DAY, "--to", DAY, "--append", "--patients", patients)
count = c.job(c.admin, "j", "SELECT COUNT(*) FROM visits", DAY, DAY, rho=1000)[1]["rows"][0][0]
verdict(count == 100, f"100 visits count {count}")
