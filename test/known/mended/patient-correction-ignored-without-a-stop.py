"""In a table of patients, --correct and --delete succeeded and changed nothing if only one of the two rows
had a source.

The senders share their IDs, so that no other stop comes first.
"""

import json

from defaults_steps import category, csv, declare, events, load
from lab import Cluster, verdict

c = Cluster(nodes=1, replicas=1)
patients = {"one_row_per": "patient", "columns": {"state": category("old", "corrected")}}
declare(c, {"visits": events(kind=category("stay")), "patients": patients})
c.cli("source", "declare", "health", "--all", "--ids", "shared")
load(c, "patients", csv("patient_id,state", [(p, "old") for p in range(1, 1001)]))
role = "--role", "source", "--dataset", "health", "--source", "north"
token = json.loads(c.cli("user", "add", "feed", *role, "--json").stdout)["token"]

stops = []
for flag, file in {
    "--correct": csv("patient_id,state", [(p, "corrected") for p in range(1, 501)]),
    "--delete": csv("patient_id", [(p,) for p in range(501, 801)]),
}.items():
    stops.append(load(c, "patients", file, flag, "--source", "north", check=False).stderr)
    load(c, "patients", file, flag, token=token)
    for held in json.loads(c.cli("source", "held", "health", "--json").stdout)["loads"]:
        stops.append(held["stop"]["message"])
        c.cli("source", "dismiss", "health", held["number"])
verdict(
    len(stops) == 4 and all("only one of the two" in stop for stop in stops),
    f"a steward's loads and a token's gave these stops: {stops}",
)
