#!/usr/bin/env python3
"""A power, root or logarithm that is within 1e-14 of a 12-digit decimal is taken for that decimal."""

from lab import CONTROL, Cluster, verdict, write

DAY = "2026-12-01"
x, by_postgres = ("11.96", 912010839355) if CONTROL else ("11.97", 933254300796)
c = Cluster(nodes=1, replicas=1)
c.create("visits", {"x": {"type": "decimal", "min": 0, "max": 12, "places": 2}})
file = write("visits.csv", f"patient_id,visit_date,x\n1,{DAY},{x}\n")
c.cli("load", "visits", file, "--from", DAY, "--to", DAY)
sql = "SELECT FLOOR(POWER(10.0, x)), COUNT(*) FROM visits GROUP BY 1"
status, reply = c.job(c.admin, "j", sql, DAY, DAY, rho=1000)[:2]
if status == 400:
    verdict(True, "the query is refused")
groups = [key for key, count in reply["rows"] if count]
verdict(groups == [by_postgres], f"the row is in {groups}, and in PostgreSQL in {by_postgres}")
