"""One person has two IDs, with a visit under each on one day, where the limit is one row a day. Both rows
count, so the person has twice the weight that prices allow for. The merge that ends this drops one of them.

In the control the visits are on different days.
"""

from defaults_steps import category, count, csv, day, days, declare, events, load
from lab import CONTROL, Cluster, verdict

c = Cluster(nodes=1, replicas=1)
declare(c, {"visits": events(kind=category("checkup", "stay"))})
others = [(n + 101, day(n % 2), "checkup") for n in range(200)]
rows = [(1, day(0), "stay"), (2, day(int(CONTROL)), "stay"), *others]
both = day(0), day(1)
load(c, "visits", csv("patient_id,visit_date,kind", rows), *days(*both))
STAYS = "SELECT COUNT(*) FROM visits WHERE kind = 'stay'"
before = count(c, STAYS, *both)
c.cli("patient", "merge", "health", "--pairs", csv("from,into", [(1, 2)]))
after = count(c, STAYS, *both)
verdict(after == before, f"the person has {before} stays under two IDs, and {after} after their merge")
