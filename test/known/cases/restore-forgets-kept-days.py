#!/usr/bin/env python3
"""A lost day that is restored without some patient's rows no longer counts against their days_per_year.

The record of who was kept is lost with the day, and the restoring file is the only evidence left.
"""

import json
import time

from lab import Cluster, verdict, write

c = Cluster(nodes=1, replicas=1)
schema = {
    "name": "visits",
    "cap": {"rho": 100000},
    "unlock": "immediate",
    "columns": {},
    "day": {"column": "visit_date"},
    "unit": {"column": "patient_id", "rows_per_day": 1, "days_per_year": 24},
}
c.cli("dataset", "create", write("schema.yaml", json.dumps(schema)))


def load(first: int, last: int, patients: range) -> int:
    """Returns the rows that the load kept, as soon as it goes through."""
    rows = "".join(f"{p},2026-12-0{d}\n" for d in range(first, last + 1) for p in patients)
    file = write("visits.csv", "patient_id,visit_date\n" + rows)
    days = "--from", f"2026-12-0{first}", "--to", f"2026-12-0{last}"
    for _ in range(300):
        done = c.cli("load", "visits", file, *days, "--json", check=False)
        if done.returncode == 0:
            return int(json.loads(done.stdout)["kept"])
        time.sleep(1)
    raise RuntimeError(done.stderr)


kept = load(1, 3, range(100))
c.kill(0)
for block in c.dir.glob("**/blocks/*_207??_*"):
    block.unlink()
c.start(0)
load(1, 3, range(100, 200))
kept += load(4, 6, range(100))
verdict(kept <= 300, f"100 patients, who may have 3 of these 6 days, were kept on {kept}")
