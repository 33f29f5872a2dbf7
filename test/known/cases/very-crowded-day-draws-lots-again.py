"""After an update of a map, a fuller export displaces stored rows of a patient who has over 64 on a day."""

from defaults_steps import DAY, category, count, csv, days, declare, events, load
from lab import CONTROL, Cluster, verdict

places = 64 if CONTROL else 65
c = Cluster(nodes=1, replicas=1)
for verb, kind, rows in ("create", "office", places), ("update", "remote", 2 * places):
    kinds = category("office", "remote", map={"TH": kind})
    declare(c, {"visits": events(places, kind=kinds, n={"type": "integer", "min": 0, "max": 200})}, verb)
    load(c, "visits", csv("patient_id,visit_date,kind,n", [(1, DAY, "TH", n) for n in range(rows)]), *days())
left = count(c, f"SELECT COUNT(*) FROM visits WHERE n < {places}", rho=30000)
verdict(left > places - 5, f"of {places} stored rows, all sent again, about {left} stay")
