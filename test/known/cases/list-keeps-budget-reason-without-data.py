#!/usr/bin/env python3
"""The list of jobs says that a job lacks budget after all is unlocked, if one of its days is out of reach.

A job waits for budget. The nodes without the ledger or the catalog's majority are killed, and then
the whole cap is unlocked. The control sends the job after the kills.
"""

# known: slow
# known: racy
import time
from typing import Any

from lab import CONTROL, Cluster, verdict
from steps import COUNT, healthy, members, visits

FIRST, LAST = "2025-01-01", "2026-12-31"
c = Cluster(nodes=9)
visits(c, FIRST, LAST, unlock="paced")
ann, status = c.user("ann"), healthy(c)
ledger = members(status["shards"][0])
kept = ledger + members(status["catalog"])[:2]


def ask() -> Any:
    return c.job(ann, "j", COUNT, FIRST, LAST, ledger[0], wait=0, rho=0.5)


assert CONTROL or ask()[0] == 202
for node in set(range(9)) - set(kept):
    c.kill(node)
time.sleep(8)
c.cli("dataset", "unlock", "visits", "--from", FIRST, "--to", LAST, "--fraction", "1")
assert not CONTROL or ask()[0] == 202, "every day is within reach"
time.sleep(30)
listed = c.http("GET", "/v1/jobs", ann, node=ledger[0])[1]["jobs"][0]["reason"]
told = ask()[1]["reason"]
verdict(
    told["code"] == listed["code"] == "data_unavailable",
    f"30 s after the unlock the job is told {told}, and listed as {listed}",
)
