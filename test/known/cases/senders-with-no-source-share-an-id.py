"""Two senders who give no --source, and use one ID for two people, are stored as one patient.

Promise: a second sender says whose IDs it has (docs/loading.md). docs/files.md admits the fault.

Trigger: two hospitals each number their patients from 1, and load different days with no --source.

Cause: one sender could have sent both files (journal/one-history.md).

The control names and declares both.
"""

from defaults_steps import category, count, csv, day, days, declare, events, load
from lab import CONTROL, Cluster, verdict

c = Cluster(nodes=1, replicas=1)
declare(c, {"visits": events(2, kind=category("stay"))})
if CONTROL:
    c.cli("source", "declare", "health", "north", "south", "--ids", "own")
for number, source in enumerate(["north", "south"]):
    file = csv("patient_id,visit_date,kind", [(n, day(number), "stay") for n in range(1, 101)])
    load(c, "visits", file, *days(day(number)), *(["--source", source] if CONTROL else []))
patients = count(c, "SELECT COUNT(DISTINCT patient_id) FROM visits", day(0), day(1))
verdict(patients == 200, f"200 people count as {patients}")
