"""After --restore all from a file that lacks a patient's deleted rows, jobs read them on too many days.

Trigger: with no vault, every copy of the rows is lost. The control loses nothing.
"""

import shutil

from defaults_steps import category, count, csv, day, days, declare, events, kill_all, load, start_all
from lab import CONTROL, Cluster, verdict
from steps import folder, problems, until

c, HEADER = Cluster(nodes=1, replicas=1), "patient_id,visit_date,kind"
declare(c, {"visits": events(kind=category("stay"))}, days_per_year=3, burst=2)
stay, empty = csv(HEADER, [(1, day(n), "stay") for n in range(4)]), csv(HEADER, [])
load(c, "visits", stay, *days(day(0), day(1)))
read = count(c, first=day(0), last=day(1))
load(c, "visits", empty, *days(day(0), day(1)), "--allow-fewer")
if not CONTROL:
    kill_all(c)
    shutil.rmtree(folder(c, 0) / "blocks")
    start_all(c)
    assert until(lambda: "lost" in problems(c))
load(c, "visits", empty, *days(day(0), day(1)), "--restore", "all")
load(c, "visits", stay, *days(day(2), day(3)))
read += count(c, first=day(2), last=day(3))
verdict(read <= 2, f"jobs read the patient on {read} days in a row, under a burst of 2")
