"""A key numbers each patient's visits. Record 1 had visits 1 to 3, and record 2 had visit 1. Weeks after the
merge of 1 into 2, record 2 has its visit 2. That may be record 1's visit again, so the night is held. A
steward must be able to accept it, with the --repeats keep that the message names.

The control leaves out the merge.
"""

import json

from lab import CONTROL, Cluster, verdict
from loads_steps import category, count, csv, day, days, declare, events

c = Cluster(nodes=1, replicas=1)
number = {"type": "integer", "min": 1, "max": 99}
declare(
    c, {"visits": events(key=["patient_id", "visit_number"], visit_number=number, kind=category("x", "y"))}
)
added = c.cli("user", "add", "feed", "--role", "source", "--dataset", "health", "--source", "north", "--json")
token, header = json.loads(added.stdout)["token"], "patient_id,visit_date,visit_number,kind"
history = [(1, day(n), n, "x") for n in (1, 2, 3)] + [(2, day(9), 1, "x")]
c.cli("load", "health", csv(header, history), *days(day(0), day(39)), token=token)
if not CONTROL:
    c.cli("patient", "merge", "health", "--pairs", csv("from,into", [(1, 2)]))
night = [(2, day(40), 2, "y")] + [(n, day(40), 1, "y") for n in range(3, 102)]
c.cli("load", "health", csv(header, night), *days(day(40)), "--append", token=token)
said = ""
for held in json.loads(c.cli("source", "held", "health", "--json").stdout)["loads"]:
    for flags in [], ["--allow-fewer"], ["--repeats", "keep"], ["--repeats", "skip"]:
        said = c.cli("source", "accept", "health", held["number"], *flags, check=False).stderr.strip()
        if not said:
            break
if said:
    verdict(False, "the night is held, and no flag accepts it: " + said)
seen = count(c, "SELECT COUNT(*) FROM visits", day(40))
verdict(seen == 100, f"the night has {seen} of its 100 visits")
