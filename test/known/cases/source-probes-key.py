#!/usr/bin/env python3
"""A source's token learns whether a patient has a visit with some key among the rows that have no source."""

import json

from defaults_steps import category, csv, day, days, declare, events, load
from lab import Cluster, verdict

HEADER = "patient_id,visit_date,kind,visit"
c = Cluster(nodes=1, replicas=1)
declare(c, {"visits": {**events(kind=category("stay"), visit={"type": "id"}), "key": "visit"}})
c.cli("source", "declare", "health", "--all", "--ids", "shared")
load(c, "visits", csv(HEADER, [(1, day(0), "stay", "V1")]), *days(day(0), day(0)))
added = c.cli("user", "add", "feed", "--role", "source", "--dataset", "health", "--source", "north", "--json")
token, exits = json.loads(added.stdout)["token"], []
for patient in 1, 2:
    file = csv(HEADER, [(patient, day(1), "stay", "V1")])
    exits.append(c.cli("load", "health", file, *days(day(1), day(1)), token=token, check=False).returncode)
verdict(exits[0] == exits[1], f"for the patient who has that visit, and for another, the load exits {exits}")
