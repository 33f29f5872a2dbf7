"""A node that is killed while it restarts a shard loses the jobs that a survivor still had.

Cause: the catalog has the new epoch before the copy of the survivor's state is durable, and the survivor then
deletes its own. A second restart begins from nothing. The control kills no node during the restart.
"""

# known: racy

import shutil
import threading
import time

from lab import CONTROL, Cluster, verdict
from steps import folder, healthy, members, problems, spend, until, visits

c = Cluster(nodes=6)
visits(c, cap={"rho": 10})
ann = c.user("ann")
status = healthy(c)
leader, lost = members(status["catalog"])[0], members(status["shards"][0])[1:]
first = spend(c, ann, "paid")
assert first[0] == 200
time.sleep(2)
for node in lost:
    c.kill(node)
for node in lost:
    shutil.rmtree(folder(c, node) / "replica")
    c.start(node)
assert until(lambda: "frozen" in problems(c, leader))

if not CONTROL:
    before, deadline = c.http("GET", "/v1/catalog", node=leader), time.time() + 20
    threading.Thread(target=lambda: c.http("POST", "/v1/shards/0/restart", body={}, node=leader)).start()
    while c.http("GET", "/v1/catalog", node=leader) == before and time.time() < deadline:
        pass
    c.kill(leader)
    c.start(leader)


def is_restarted() -> bool:
    c.cli("cluster", "restart-shard", 0, "--yes", check=False)
    return not problems(c, leader)


assert until(is_restarted, 120)
code, again = spend(c, ann, "paid")
verdict(again.get("rows") == first[1]["rows"], f"the retry of a paid job gets {code}: {again.get('reason')}")
