#!/usr/bin/env python3
"""An ID becomes a second patient if an export puts its hyphens in other places.

Such IDs can also be two people, as patient 23 of site 1 and patient 3 of site 12 are.
"""

from lab import CONTROL, Cluster, verdict, write

DAY = "2026-12-01"
c = Cluster(nodes=1, replicas=1)
c.create("visits", {})
for form in "{}-83-5601", "{}-83-5601" if CONTROL else "{}-835-601":
    rows = "".join(f"{form.format(p)},{DAY}\n" for p in range(100, 200))
    file = write("visits.csv", "patient_id,visit_date\n" + rows)
    c.cli("load", "visits", file, "--from", DAY, "--to", DAY, "--append", check=False)
reply = c.job(c.admin, "j", "SELECT COUNT(DISTINCT patient_id) FROM visits", DAY, DAY, rho=1000)[1]
count = reply["rows"][0][0]
verdict(count == 100, f"100 people count {count}")
