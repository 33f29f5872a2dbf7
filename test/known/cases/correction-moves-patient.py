#!/usr/bin/env python3
"""A correction that gives a visit to another patient leaves the old row, so the visit counts twice."""

from lab import Cluster, verdict, write

DAY = "2020-12-01"
c = Cluster(nodes=1, replicas=1)
c.create("visits", {"visit": {"type": "id"}, "age": {"type": "integer", "min": 0, "max": 110}}, key="visit")
for patient in 1, 2:
    file = write("v.csv", f"patient_id,visit_date,visit,age\n{patient},{DAY},V4711,40\n")
    c.cli("load", "visits", file, "--from", DAY, "--to", DAY, "--correct", check=patient == 1)
rows = c.job(c.admin, "count", "SELECT COUNT(*) FROM visits", DAY, DAY, rho=1000)[1]["rows"]
verdict(rows == [[1]], f"one visit counts {rows}")
