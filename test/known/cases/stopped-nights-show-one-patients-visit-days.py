"""An analyst reads one patient's exact days of visits from free quotes, under a cap of epsilon 1 with nothing
spent.

Promise: nothing but a paid, noisy answer depends on the rows (G4), quotes and refusals do not (P9), and
"nobody else's kept rows differ between neighbours" (docs/privacy.md, The protected unit).

Trigger: a small clinic's nightly feed, and one patient who has more rows at each visit than rows_per_day.
Once the year's 200 dropped rows are nearly used, each night with that patient stops, and each night without
them loads. So the missing days are that patient's calendar, and all other patients' rows of those days are
not kept. An auditor sees the same days as hold_load. In the control, the patient's rows fit the limit.

Cause: checkLosses in internal/server/upload/guards.go decides on exact counts (Bound.Check in
internal/trim/bound.go) whether the whole load is published, and which days exist is public.
"""

import random
from datetime import date, timedelta

from lab import CONTROL, Cluster, verdict
from privacy_pairs import CODES, can_quote, changes_by, create, loads, source_token

PATIENT, ROWS = 7777, 2 if CONTROL else 14
history = [date(2026, 1, 1) + timedelta(n) for n in range(48)]
nights = [history[-1] + timedelta(n) for n in range(1, 15)]
secret = sorted(random.sample(nights, 6))
visits = history[::3] + secret

c = Cluster(nodes=1, replicas=1)
analyst, auditor = c.user("ada"), c.user("aud", "auditor")
seen = {}
for name in ("present", "absent"):
    create(c, name)
    token = source_token(c, name)

    def rows_of(days: list[date], name: str = name) -> list[tuple[int, date, str]]:
        others = [(d.toordinal() % 100 * 30 + n + 1, d, CODES[n]) for d in days for n in range(30)]
        return others + [
            (PATIENT, d, code) for d in days if name == "present" and d in visits for code in CODES[:ROWS]
        ]

    loads(c, name, rows_of(history), history[0], history[-1], token=token)
    for night in nights:
        loads(c, name, rows_of([night]), night, night, token=token)
    refused = [str(day) for day in history[-1:] + nights if not can_quote(c, analyst, name, day)]
    seen[name] = refused, changes_by(c, auditor, name, name + "-feed").count("hold_load")

assert len(seen["absent"][0]) < len(nights), "nothing was loaded"
verdict(
    seen["present"] == seen["absent"],
    f"the patient came on {[str(d) for d in secret]}; "
    f"free quotes are refused on {seen['present'][0]} with them and on "
    f"{seen['absent'][0]} without them; the audit has {seen['present'][1]} stops against {seen['absent'][1]}",
)
