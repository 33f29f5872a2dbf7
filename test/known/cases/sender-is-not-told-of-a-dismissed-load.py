"""A token's load is held and dismissed, and its sender sees only exit 0, then and afterwards.

Cause: telling it would tell it about stored rows (journal/what-a-token-is-told.md).

The control's second file has every stored row, and loads.
"""

import json

from defaults_steps import DAY, count, csv, days, declare, events, load
from lab import CONTROL, Cluster, verdict

c = Cluster(nodes=1, replicas=1)
declare(c, {"visits": events()})
added = c.cli("user", "add", "feed", "--role", "source", "--dataset", "health", "--source", "north", "--json")
token, told = json.loads(added.stdout)["token"], 0
for patients in [1], [1, 2, 3] if CONTROL else [2, 3]:
    file = csv("patient_id,visit_date", [(patient, DAY) for patient in patients])
    told += load(c, "visits", file, *days(), token=token, check=False).returncode
for held in json.loads(c.cli("source", "held", "health", "--json").stdout)["loads"]:
    c.cli("source", "dismiss", "health", held["number"])
visits = count(c)
verdict(told or visits > 1, f"both loads exit with 0, and {visits} visit is stored")
