# known: slow
"""Lost days are restored without their frequent patients, if the limit dropped late rows of several days.

Promise: loading a day again rebuilds its rows (docs/recovery.md; V35, D35).

Trigger: with no vault, every copy of the rows is lost. 40 patients had one day more than the limit keeps.
That day came late, and is not the same for all of them.

Cause: the record of who was kept is lost too, and a patient whose days in the file don't all fit keeps none
of them, then or later (internal/bucket/keptdays.go).

In the control no patient passes the limit.
"""

from defaults_steps import category, count, csv, day, days, declare, events, load, lose_all_rows
from lab import CONTROL, Cluster, verdict

c = Cluster()
declare(c, {"visits": events(kind=category("checkup", "stay"))})
rows = [(n + 101, day(n % 20), "checkup") for n in range(1000)] + [
    (n + 1, day(5 + d), "stay") for n in range(40) for d in range(3 if CONTROL else 4)
]
file, month = csv("patient_id,visit_date,kind", rows), (day(0), day(19))
early = [row for row in rows if row[1:] != (day(5 + row[0] % 4), "stay")]
load(c, "visits", csv("patient_id,visit_date,kind", early), *days(*month))
load(c, "visits", file, *days(*month))
STAYS = "SELECT COUNT(*) FROM visits WHERE kind = 'stay'"
before = count(c, STAYS, *month)

lose_all_rows(c)
load(c, "visits", file, *days(*month), "--restore", "all")
after = count(c, STAYS, *month)
verdict(
    after == before,
    f"{before} days of stays were stored, and {after} after a restore from the same file, which exited 0",
)
