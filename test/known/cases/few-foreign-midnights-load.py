#!/usr/bin/env python3
"""Two visits of 2 December, kept as Berlin's midnights and written in UTC, land on 1 December.

The schema was not drafted, and has no setting midnight.
"""

from lab import Cluster, verdict, write

EVE = "2020-12-01"
c = Cluster(nodes=1, replicas=1)
c.create("visits", {})
file = write("v.csv", "patient_id,visit_date\n" + "".join(f"{p},{EVE}T23:00:00Z\n" for p in range(2)))
if "--midnight" in c.cli("load", "visits", file, "--from", EVE, "--to", "2020-12-02", check=False).stderr:
    verdict(True, "the load asks")
rows = c.decided_job(c.admin, "j", "SELECT COUNT(*) FROM visits", EVE, EVE, rho=1000)[1]["rows"]
verdict(rows == [[0]], f"the day before counts {rows}")
