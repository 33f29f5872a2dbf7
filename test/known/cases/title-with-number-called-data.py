#!/usr/bin/env python3
"""A title with a digit in its first cell, and a number or a date in another, is called a row of data.

No flag loads the file. The control's titles have no digit in the first cell.
"""

from lab import CONTROL, Cluster, verdict, write

DAY = "2026-11-01"
c = Cluster(nodes=1, replicas=1)
c.create(
    "visits",
    {
        "age": {"type": "integer", "min": 0, "max": 110},
        "cost": {"type": "decimal", "min": 0, "max": 5000, "places": 2},
    },
)
table = "patient_id,visit_date,age,cost\r\n" + "".join(f"{p},{DAY},40,12.50\r\n" for p in range(100, 130))
name = "Visits in November" if CONTROL else "Visits in November 2026"
refused = []
for title in f"{name},,Rows:,30", f"{name},,Total,375.00", f"{name},2026-11-02,,":
    file = write("visits.csv", f"{title}\r\n,,,\r\n{table}")
    for flags in [], ["--allow-bad-values"]:
        done = c.cli("load", "visits", file, "--from", DAY, "--to", DAY, *flags, check=False)
        if done.returncode:
            refused.append(f"{title} {flags}: {done.stderr.strip()}")
verdict(not refused, f"{len(refused)} of 6 loads are refused {refused[1:2]}")
