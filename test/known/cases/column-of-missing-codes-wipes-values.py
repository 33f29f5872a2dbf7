"""A file in which every value of a column is a code in `missing` replaces the stored values by NULL.

In the control those fields are empty, which stops the load.
"""

from defaults_steps import DAY, count, csv, days, declare, events, load
from lab import CONTROL, Cluster, verdict

c = Cluster(nodes=1, replicas=1)
declare(c, {"visits": events(n={"type": "integer", "min": 0, "max": 9, "missing": [-9]})})
for n in 3, "" if CONTROL else -9:
    file = csv("patient_id,visit_date,n", [(p, DAY, n) for p in range(1, 101)])
    load(c, "visits", file, *days(), check=n == 3)
left = count(c, "SELECT COUNT(*) FROM visits WHERE n = 3")
verdict(left == 100, f"{left} of 100 values are left")
