"""While every node is draining and no replacement runs, a paid answer is stored nowhere.

`cluster add --replace` is given for all three nodes, and the new machines are not yet installed. A job is
then charged and answered. The control replaces no node.
"""

# known: racy

import re

from lab import CONTROL, Cluster, verdict
from steps import charged, healthy, spend, until, visits

cluster = Cluster()
visits(cluster)
ann = cluster.user("ann")
healthy(cluster)
if not CONTROL:
    for old in (1, 2, 3):
        cluster.cli("cluster", "add", "--dir", cluster.dir, "--replace", old)


def knows_of_drains(node: int) -> bool:
    code, status = cluster.http("GET", "/v1/status", node=node)
    return code == 200 and all(old["state"] == "draining" for old in status["nodes"][:3])


def copies() -> int:
    pages = (cluster.http("GET", "/metrics", node=node)[1] for node in range(3))
    return sum(int(re.findall(r"(?m)^ration_answers (\d+)", page)[0]) for page in pages)


assert CONTROL or until(lambda: all(map(knows_of_drains, range(3))))
assert charged(spend(cluster, ann, "paid")) == 1
verdict(
    until(lambda: copies() >= 2, 15), f"all three old nodes are up, and have {copies()} copies of the answer"
)
