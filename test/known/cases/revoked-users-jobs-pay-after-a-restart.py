"""A user is revoked in an outage of the vault, and every node refuses the token. All nodes are then killed,
and started once the vault is back. The user's waiting jobs are charged.

Likely cause: the shard, whose nodes are not the catalog's, runs a pass before its node has heard from the
catalog again. journal/bugs/revoked-users-job-pays-in-an-outage.md has the reason. It is a race, so the case
has three tries. In the control no node restarts.
"""

# known: racy
# known: slow

import time

from lab import CONTROL, Cluster, verdict
from steps import COUNT, DAY_OF_SHARD_0, balance, healthy, visits
from vault_steps import AWAY, VAULT, attach, run

DAY = DAY_OF_SHARD_0
c = Cluster(nodes=7, shards=2)
attach(c)
visits(c, DAY, DAY, cap={"rho": 100})
for name in ("ann", "bob", "cy"):
    token = c.user(name)
    VAULT.rename(AWAY)
    time.sleep(4)
    assert c.job(token, "waits", COUNT, DAY, DAY, wait=0, rho=1)[0] == 202
    run(c, "user", "revoke", name, "--retry-for", "1s")
    time.sleep(2)
    assert all(c.http("GET", "/v1/jobs/waits", token, node=node)[0] == 401 for node in range(7))
    for node in range(0 if CONTROL else 7):
        c.kill(node)
    AWAY.rename(VAULT)
    for node in range(0 if CONTROL else 7):
        c.start(node)
    healthy(c)
    time.sleep(4)
    if spent := float(balance(c, DAY)["spent"]):
        break
verdict(not spent, f"the day has spent {spent} by {name}'s turn")
