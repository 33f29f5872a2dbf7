"""Two senders with no source each have a patient 1, and the two people count as one.

Cause: one sender could have sent both files. The control names the senders, and gives each its own IDs.
"""

from defaults_steps import DAY, count, csv, day, days, declare, events, load
from lab import CONTROL, Cluster, verdict

c = Cluster(nodes=1, replicas=1)
declare(c, {"visits": events()})
if CONTROL:
    c.cli("source", "declare", "health", "north", "south", "--ids", "own")
for source, of in ("north", DAY), ("south", day(1)):
    named = ["--source", source] if CONTROL else []
    load(c, "visits", csv("patient_id,visit_date", [(1, of)]), *days(of), *named)
people = count(c, "SELECT COUNT(DISTINCT patient_id) FROM visits", last=day(1))
verdict(people == 2, f"two people count as {people}")
