#!/usr/bin/env python3
"""pandas with decimal="," writes the ID 17 as 17,0 on a day when one row has no ID.

The load is refused, and the flag that it names splits every patient. The control has a decimal point.
"""

from lab import CONTROL, Cluster, verdict, write

c = Cluster(nodes=1, replicas=1)
c.create("visits", {})


def load(day, zero, *flags):
    rows = "".join(f"{p}{zero};{day}\n" for p in range(1000, 1200)) + (f";{day}\n" if zero else "")
    return c.cli(
        "load",
        "visits",
        write("visits.csv", "patient_id;visit_date\n" + rows),
        "--from",
        day,
        "--to",
        day,
        *flags,
        check=False,
    )


assert load("2026-11-01", "").returncode == 0
second = load("2026-11-02", ".0" if CONTROL else ",0")
if second.returncode:
    load("2026-11-02", ",0", "--exact-ids")
count = c.job(
    c.admin, "j", "SELECT COUNT(DISTINCT patient_id) FROM visits", "2026-11-01", "2026-11-02", rho=1000
)[1]["rows"][0][0]
verdict(
    not second.returncode and count == 200,
    f"200 patients count {count}"
    + (f" with --exact-ids, after: {second.stderr.strip()}" if second.returncode else ""),
)
