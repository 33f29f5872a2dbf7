"""A month that came in advance still counts twice, once any load's --to has reached it.

Trigger: March's file has April's provisional rows. On 2 April one late member of March is appended,
with --to today. April's final file is appended later. No fault.

Cause: checkRepeats takes a month for one that came in advance only while HasFed is false of its first day.

The control lacks the small append.
"""

from defaults_steps import category, count, csv, days, declare, load
from lab import CONTROL, Cluster, verdict

c = Cluster(nodes=1, replicas=1)
month = {"type": "date", "min": "2000-01-01", "max": "2039-12-31", "format": "YYYYMM"}
columns = {"month": month, "plan": category("pending", "gold")}
declare(c, {"members": {"span": {"start": "month", "end": "month"}, "rows_per_year": 12, "columns": columns}})


def append(rows, to, **more):
    return load(c, "members", csv("patient_id,month,plan", rows), *days("2026-01-01", to), "--append", **more)


append([(n, 202604, "pending") for n in range(1, 101)], "2026-03-31")
if not CONTROL:
    append([(201, 202603, "gold")], "2026-04-02")
done = append([(n, 202604, "gold") for n in range(1, 101)], "2026-04-30", check=False)
append([], "2026-04-30")
seen = count(c, "SELECT COUNT(*) FROM members WHERE month = '2026-04-01'", "2026-01-01", "2026-04-30")
verdict(seen == 100, f"April's 100 members count {seen}; its append exited {done.returncode}")
