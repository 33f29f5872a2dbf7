#!/usr/bin/env python3
"""A month that the range cuts short is not marked `partial` if another column shifts its date."""

from lab import CONTROL, Cluster, verdict, write

FIRST, LAST = "2026-11-20", "2026-11-30"
c = Cluster(nodes=1, replicas=1)
c.create("visits", {"stay": {"type": "integer", "min": 0, "max": 3}})
file = write("visits.csv", "patient_id,visit_date,stay\n" + "".join(f"{p},{FIRST},1\n" for p in range(100)))
c.cli("load", "visits", file, "--from", FIRST, "--to", LAST)
date = "visit_date" if CONTROL else "visit_date + stay"
sql = f"SELECT date_trunc('month', {date}), COUNT(*) FROM visits GROUP BY 1"
answer = c.job(c.admin, "j", sql, FIRST, LAST, rho=1000)[1]
verdict(0 in answer.get("partial", []), f"of {answer['rows']}, partial has {answer.get('partial')}")
