"""In a table with no key, a visit that is appended again with another day counts twice.

Cause: a further visit has the same bytes. The control appends the visit with its first day.
"""

from defaults_steps import DAY, count, csv, day, days, declare, events, load
from lab import CONTROL, Cluster, verdict

c = Cluster(nodes=1, replicas=1)
declare(c, {"visits": events()})
for of in DAY, DAY if CONTROL else day(1):
    load(c, "visits", csv("patient_id,visit_date", [(1, of)]), *days(DAY, day(1)), "--append")
visits = count(c, last=day(1))
verdict(visits == 1, f"one visit counts as {visits}")
