"""One row of one patient decides whether 3,000 other patients' rows are kept, and a free quote shows it.

Promise: nothing but a paid, noisy answer depends on the rows (G4), quotes and refusals do not (P9), and
"nobody else's kept rows differ between neighbours" (docs/privacy.md, The protected unit).

Trigger: an unattended feed sends a night in which one patient has a code that the schema lacks. In the
control the patient's code is declared.

Cause: checkValues in internal/ingest/stops.go stops the whole load at one such row, and which days exist is
public. Every other stop that a single row can cause does the same, such as an ID of another form, or a key
that is there twice.
"""

from lab import CONTROL, Cluster, verdict
from privacy_pairs import CODES, can_quote, create, loads, source_token

DAY = "2026-03-02"
others = [(n, DAY, CODES[n % 32]) for n in range(1, 3001)]
patient = [(7777, DAY, "C05" if CONTROL else "U07")]

c = Cluster(nodes=1, replicas=1)
analyst, seen = c.user("ada"), {}
for name, rows in (("present", others + patient), ("absent", others)):
    create(c, name)
    loads(c, name, rows, DAY, DAY, token=source_token(c, name))
    seen[name] = can_quote(c, analyst, name, DAY)

assert seen["absent"], "nothing was loaded"
verdict(
    seen["present"] == seen["absent"],
    f"whether a free quote of the day is given, by the patient's presence: {seen}",
)
