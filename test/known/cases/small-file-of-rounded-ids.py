#!/usr/bin/env python3
"""Six late rows, whose 16-digit IDs a spreadsheet has cut to 15 digits, make six new patients.

The control has seven rows.
"""

import random

from lab import CONTROL, Cluster, verdict, write

DAY = "2026-11-01"
c = Cluster(nodes=1, replicas=1)
c.create("visits", {})
ids = [10 * n + 1 + n % 9 for n in random.Random(1).sample(range(4 * 10**14, 5 * 10**14), 200)]


def load(ids, *flags):
    file = write("visits.csv", "patient_id,visit_date\n" + "".join(f"{p},{DAY}\n" for p in ids))
    return c.cli("load", "visits", file, "--from", DAY, "--to", DAY, *flags, check=False)


assert load(ids).returncode == 0
late = load([p // 10 * 10 for p in ids[: 7 if CONTROL else 6]], "--append")
count = c.job(c.admin, "j", "SELECT COUNT(DISTINCT patient_id) FROM visits", DAY, DAY, rho=1000)[1]["rows"][
    0
][0]
verdict(count == 200, f"200 patients count {count}, and the late load exits {late.returncode}")
