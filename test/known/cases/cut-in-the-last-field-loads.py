"""If a schema has no end_with_newline, a file that is cut inside its last field can load, and give that visit
to another patient.

Cause: many IDs before it are as short, so a whole file could have these bytes (internal/ingest/table/cut.go).

The control has the whole file.
"""

from defaults_steps import DAY, category, count, days, declare, events, load
from lab import CONTROL, Cluster, verdict, write

c = Cluster(nodes=1, replicas=1)
declare(c, {"visits": events(2, kind=category("stay"))})
text = "visit_date,kind,patient_id\n" + "".join(f"{DAY},stay,{n + 1}\n" for n in range(1000))
done = load(
    c,
    "visits",
    write("visits.csv", text if CONTROL else text[: text.index(",117\n") + 3]),
    *days(),
    check=False,
)
if done.returncode:
    verdict(not CONTROL, "the load stops")
rows = count(c)
twice = count(c, "SELECT COUNT(*) FROM (SELECT patient_id FROM visits GROUP BY 1 HAVING COUNT(*) > 1) again")
verdict(
    (rows, twice) == (1000, 0),
    f"of 1000 patients with one visit each, {rows} visits are stored, and {twice} patient has two",
)
