"""A partial export from a node that cannot reach the catalog is rejected, though nothing was lost.

Two nodes of five miss a new user. The other three stop, and the two export what they have.
The control adds no user.
"""

import itertools

from lab import CONTROL, TMP, Cluster, verdict
from steps import healthy, members, until, visits

cluster = Cluster(nodes=5, shards=5)
visits(cluster, last="2026-05-30")
status = healthy(cluster)
catalog = set(members(status["catalog"]))
pairs = (set(pair) for shard in status["shards"] for pair in itertools.combinations(members(shard), 2))
few = next(pair for pair in pairs if len(pair & catalog) < 2)


def export(name: str) -> bool:
    done = cluster.cli("audit", "export", "visits", "--partial", "--out", TMP / name, check=False)
    return done.returncode == 0


for node in few:
    cluster.kill(node)
if not CONTROL:
    cluster.user("late")
assert until(lambda: export("first"))
for node in set(range(5)) - few:
    cluster.kill(node)
for node in few:
    cluster.start(node)
assert until(lambda: export("second"))
done = cluster.cli("audit", "verify", TMP / "second", "--earlier", TMP / "first", check=False)
said = " ".join((done.stdout + done.stderr).split())
assert done.returncode == 0 or "in the earlier export" in said, said
verdict(done.returncode == 0, "the verifier says: " + said)
