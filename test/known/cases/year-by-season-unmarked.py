#!/usr/bin/env python3
"""Beside a key of the months, such as winter or not, a year that the range cuts short is not marked.

The control splits the year by weekends.
"""

from datetime import date, timedelta

from lab import CONTROL, Cluster, verdict, write

FIRST, LAST = "2025-01-01", "2026-09-30"
c = Cluster(nodes=1, replicas=1)
c.create("visits", {})
rows = "".join(f"1,{date(2025, 1, 1) + timedelta(n)}\n" for n in range(638))
c.cli("load", "visits", write("visits.csv", "patient_id,visit_date\n" + rows), "--from", FIRST, "--to", LAST)
split = (
    "EXTRACT(dow FROM visit_date) IN (0, 6)"
    if CONTROL
    else "EXTRACT(month FROM visit_date) IN (10, 11, 12, 1, 2, 3)"
)
sql = f"SELECT EXTRACT(year FROM visit_date), {split}, COUNT(*) FROM visits GROUP BY 1, 2"
answer = c.job(c.admin, "j", sql, FIRST, LAST, rho=1000)[1]
cut = [row[:2] for row in answer["rows"]].index([2026, True])
verdict(
    cut in answer.get("partial", []), f"the rows are {answer['rows']}, partial is {answer.get('partial')}"
)
