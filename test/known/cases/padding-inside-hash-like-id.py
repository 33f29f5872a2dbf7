#!/usr/bin/env python3
"""An ID that looks like a hexadecimal hash becomes a second patient if zeros inside it are dropped.

A hash has such zeros by chance, and `1A2B00017` and `1A2B17` could both be hashes.
"""

from lab import Cluster, verdict, write

DAY = "2026-12-01"
c = Cluster(nodes=1, replicas=1)
c.create("visits", {})
for form in "1A2B{:05d}", "1A2B{}":
    rows = "".join(f"{form.format(p)},{DAY}\n" for p in range(1, 101))
    file = write("visits.csv", "patient_id,visit_date\n" + rows)
    c.cli("load", "visits", file, "--from", DAY, "--to", DAY, "--append", check=False)
reply = c.job(c.admin, "j", "SELECT COUNT(DISTINCT patient_id) FROM visits", DAY, DAY, rho=1000)[1]
count = reply["rows"][0][0]
verdict(count == 100, f"100 people count {count}")
