#!/usr/bin/env python3
"""The last of three whole weeks is marked `partial` if WHERE keeps only weekdays. The control has four."""

from lab import CONTROL, Cluster, verdict, write

FIRST, LAST = "2026-01-05", "2026-02-01" if CONTROL else "2026-01-25"
c = Cluster(nodes=1, replicas=1)
c.create("visits", {})
c.cli(
    "load",
    "visits",
    write("visits.csv", f"patient_id,visit_date\n1,{FIRST}\n"),
    "--from",
    FIRST,
    "--to",
    LAST,
)
weekdays = "EXTRACT(isodow FROM visit_date) <= 5"
sql = f"SELECT date_trunc('week', visit_date), COUNT(*) FROM visits WHERE {weekdays} GROUP BY 1"
answer = c.job(c.admin, "j", sql, FIRST, LAST, rho=1000)[1]
verdict(
    not answer.get("partial"), f"of the whole weeks {answer['rows']}, partial has {answer.get('partial')}"
)
