"""Plain CSV that is cut off at the end of a row loads, and the rest of its rows are lost.

Cause: a whole file could have these bytes. end_with_newline finds a cut anywhere else, and --rows this one.

The control has the whole file.
"""

from defaults_steps import DAY, category, count, days, declare, events, load
from lab import CONTROL, Cluster, verdict, write

c = Cluster(nodes=1, replicas=1)
declare(c, {"visits": {**events(2, kind=category("stay")), "files": {"end_with_newline": True}}})
text = "visit_date,kind,patient_id\n" + "".join(f"{DAY},stay,{n + 1}\n" for n in range(1000))
file = write("visits.csv", text if CONTROL else text[: text.index(",117\n") + 5])
if load(c, "visits", file, *days(), check=False).returncode:
    verdict(not CONTROL, "the load stops")
rows = count(c)
verdict(rows == 1000, f"{rows} of 1000 visits are stored")
