#!/usr/bin/env python3
"""Days that were loaded out of order, lost, and restored can take a patient past days_per_year.

The record of who was kept is lost with the days, and a restoring load keeps the earliest.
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
rows = "".join(f"{p},2026-12-0{d}\n" for d in range(1, 7) for p in range(100))
file = write("visits.csv", "patient_id,visit_date\n" + rows)


def load(first: int, last: int) -> int:
    """Returns the rows that the load kept, as soon as it goes through."""
    days = "--from", f"2026-12-0{first}", "--to", f"2026-12-0{last}"
    for _ in range(300):
        done = c.cli("load", "visits", file, *days, "--json", check=False)
        if done.returncode == 0:
            return int(json.loads(done.stdout)["kept"])
        time.sleep(1)
    raise RuntimeError(done.stderr)


kept = load(4, 6) + load(1, 3)
c.kill(0)
for block in c.dir.glob("**/blocks/*_207??_*"):
    block.unlink()
c.start(0)
kept += load(1, 3)
verdict(kept <= 300, f"100 patients, who may have 3 of these 6 days, were kept on {kept}")
