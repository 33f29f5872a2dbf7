"""After a retirement, lost days are restored without the rows of patients who have only one visit.

Promise: loading a day again rebuilds its rows (docs/recovery.md).

Trigger: with no vault, 30 days are retired, and every copy of the rows is then lost. No patient is near a
limit. The next 17 days stay empty, and over two months under 10 days a year with a burst of 8. Release 0.4.0
has it too.

Cause: retired days that have lost their record count against everybody (internal/bucket/lost.go).

The control retires nothing.
"""

from defaults_steps import category, count, csv, day, days, declare, events, load, lose_all_rows
from lab import CONTROL, Cluster, verdict

c = Cluster()
declare(c, {"visits": events(kind=category("checkup"))})
file = csv("patient_id,visit_date,kind", [(n + 1, day(30 + n % 20), "checkup") for n in range(200)])
load(c, "visits", file, *days(day(0), day(49)))
if not CONTROL:
    c.cli("dataset", "retire", "health", "--through", day(29), "--yes")
SQL, kept = "SELECT COUNT(*) FROM visits", (day(0 if CONTROL else 30), day(49))
before = count(c, SQL, *kept)

lose_all_rows(c)
load(c, "visits", file, *days(*kept), "--restore", "all")
after = count(c, SQL, *kept)
verdict(after == before, f"{before} visits were stored, and {after} after a restore, which exited 0")
