#!/usr/bin/env python3
"""A period that the range cuts short is not marked `partial` if another column shifts its date,
or if it is week 0 of an integer division.
"""

from lab import CONTROL, Cluster, verdict, write

START, FIRST, LAST = "2026-11-17", "2026-11-20", "2026-11-30"
c = Cluster(nodes=1, replicas=1)
c.create("visits", {"stay": {"type": "integer", "min": 0, "max": 3}})
file = write("visits.csv", "patient_id,visit_date,stay\n" + "".join(f"{p},{FIRST},1\n" for p in range(100)))
c.cli("load", "visits", file, "--from", FIRST, "--to", LAST)
date = "visit_date" if CONTROL else "visit_date + stay"
sql = f"SELECT date_trunc('month', {date}), COUNT(*) FROM visits GROUP BY 1"
answer = c.job(c.admin, "j", sql, FIRST, LAST, rho=1000)[1]
week = f"FLOOR((visit_date - DATE '{START}') / 7.0)" if CONTROL else f"(visit_date - DATE '{START}') / 7"
weeks = c.job(c.admin, "k", f"SELECT {week}, COUNT(*) FROM visits GROUP BY 1", FIRST, LAST, rho=1000)[1]
marked = answer.get("partial", []), weeks.get("partial", [])
verdict(0 in marked[0] and 0 in marked[1], f"the months and weeks that are marked: {marked}")
