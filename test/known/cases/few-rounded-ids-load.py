#!/usr/bin/env python3
"""One late row, whose 16-digit ID a spreadsheet has cut to 15 digits, makes a new patient."""

from lab import Cluster, verdict, write

DAY = "2020-12-01"
c = Cluster(nodes=1, replicas=1)
c.create("visits", {})
for last in 7, 0:
    file = write("v.csv", f"patient_id,visit_date\n441583403808047{last},{DAY}\n")
    c.cli("load", "visits", file, "--from", DAY, "--to", DAY, "--append", check=last == 7)
rows = c.decided_job(c.admin, "j", "SELECT COUNT(DISTINCT patient_id) FROM visits", DAY, DAY, rho=1000)[1][
    "rows"
]
verdict(rows == [[1]], f"1 patient counts {rows}")
