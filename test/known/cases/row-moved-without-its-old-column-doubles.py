"""After an update of the day's header, an append doubles a visit if its file lacks the old header."""

from defaults_steps import category, count, csv, day, days, declare, events, load
from lab import Cluster, verdict

c, visits = Cluster(nodes=1, replicas=1), events(kind=category("stay"))
for night, (header, verb) in enumerate([("booked", "create"), ("seen", "update")]):
    visits["day"]["source"] = header
    declare(c, {"visits": visits}, verb)
    file = csv(f"patient_id,{header},kind", [(1, day(night), "stay")])
    load(c, "visits", file, *days(day(night)), "--append", check=night == 0)
rows = count(c, first=day(0), last=day(1))
verdict(rows == 1, f"1 visit counts {rows}")
