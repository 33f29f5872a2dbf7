"""A removal takes the last copy of an answer with no --lose, if the other copy's file lost whole records.

Of three nodes, 3 is down while a job is answered, so 1 and 2 store it. Those two are killed, and node 1's
file of answers is replaced by a copy from before the job. Node 2, whose disk is sound, is replaced and
removed. The control leaves the file alone.
"""

# known: racy

import json
import time

from lab import CONTROL, Cluster, verdict
from steps import charged, folder, healthy, problems, spend, until, visits

cluster = Cluster()
visits(cluster, cap={"rho": 2})
ann = cluster.user("ann")
assert charged(spend(cluster, ann, "earlier"))
time.sleep(1)  # a file's first answer is indexed on disk at once, and later ones are not
healthy(cluster)
[path] = until(lambda: list((folder(cluster, 0) / "answers").glob("*.answers")))
old_copy = path.read_bytes()

cluster.kill(2)
first = spend(cluster, ann, "job")
assert charged(first)
assert spend(cluster, ann, "job", node=1) == first  # which waits until it is stored
time.sleep(3)  # its seed is dropped
cluster.kill(1)
cluster.kill(0)
if not CONTROL:
    path.write_bytes(old_copy)
cluster.start(0)
cluster.start(2)
until(lambda: cluster.http("GET", "/v1/catalog")[0] == 200)

added = json.loads(cluster.cli("cluster", "add", "--dir", cluster.dir, "--replace", 2, "--json").stdout)
cluster.nodes.append(
    {"url": added["url"], "pid": 0, "command": ["ration", "node", "--config", added["config"]]}
)
cluster.start(3)
removal = cluster.cli("cluster", "remove", 2, "--wait", "30s", check=False)
if removal.returncode:
    assert "--lose" in removal.stderr, removal.stderr
    verdict(True, "the removal is refused")
healthy(cluster)
retry = spend(cluster, ann, "job", seconds=8)
verdict(
    retry == first,
    f"node 2 was removed with no --lose, the retry gets {retry[0]}, "
    f"and the status says: {problems(cluster) or 'healthy'}",
)
