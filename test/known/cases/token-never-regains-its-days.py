"""A source's token can't send a day of events again once a load with no source has replaced it."""

import json

from defaults_steps import DAY, category, count, csv, days, declare, events, load
from lab import CONTROL, Cluster, verdict

c = Cluster(nodes=1, replicas=1)
declare(c, {"visits": events(2, kind=category("stay"))})
added = c.cli("user", "add", "feed", "--role", "source", "--dataset", "health", "--source", "north", "--json")
token = json.loads(added.stdout)["token"]
file = csv("patient_id,visit_date,kind", [(n, DAY, "stay") for n in range(1, 31)])
load(c, "visits", file, *days(), token=token)
load(c, "visits", file, *days(), *(["--source", "north"] if CONTROL else ["--allow-fewer"]))
code = load(c, "visits", file, *days(), token=token, check=False).returncode
rows = count(c)
verdict(code == 0 and rows < 45, f"the token's file exits {code}, and its 30 rows count about {rows}")
