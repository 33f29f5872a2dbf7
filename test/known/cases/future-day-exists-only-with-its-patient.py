"""A day after today exists only if it has a row, so a free quote proves that its one patient is there.

Promise: which days exist "must not follow from the rows" (docs/loading.md, What a load does), nothing but a
paid, noisy answer depends on the rows (G4), and quotes and refusals do not (P9).

Trigger: a load whose --to is after today in the schema's zone, where one patient has the only rows. Without
that patient the same command creates no day, and keeps nobody's rows of the earlier days. The control loads
past days.

Cause: checkFutureDay in internal/server/upload/part.go, if the schema has no days_ahead.
"""

from datetime import UTC, datetime, timedelta

from lab import CONTROL, Cluster, verdict
from privacy_pairs import CODES, can_quote, create, loads

first = datetime.now(UTC).date() - timedelta(30 if CONTROL else 0)
last = first + timedelta(2)
others = [(n, first, CODES[n % 32]) for n in range(1, 301)]
patient = [(7777, first + timedelta(1), "C05"), (7777, last, "C05")]

c = Cluster(nodes=1, replicas=1)
analyst, seen = c.user("ada"), {}
for name, rows in (("present", others + patient), ("absent", others)):
    create(c, name)
    loads(c, name, rows, first, last)
    seen[name] = [can_quote(c, analyst, name, day) for day in (first, last)]

verdict(
    seen["present"] == seen["absent"],
    f"whether free quotes of the first and the last day are given, by the patient's presence: {seen}",
)
