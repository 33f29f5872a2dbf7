"""After an update of the day's header, an append doubles a visit whose old day is outside its range."""

from defaults_steps import category, count, csv, day, days, declare, events, load
from lab import Cluster, verdict

c, visits = Cluster(nodes=1, replicas=1), events(kind=category("stay"))
file = csv("patient_id,booked,seen,kind", [(1, day(0), day(1), "stay")])
for night, (header, verb) in enumerate([("booked", "create"), ("seen", "update")]):
    visits["day"]["source"] = header
    declare(c, {"visits": visits}, verb)
    load(c, "visits", file, *days(day(night), day(night)), "--append", check=night == 0)
rows = count(c, first=day(0), last=day(1))
verdict(rows == 1, f"1 visit counts {rows}")
