"""A node that is installed again, and starts before its intact disk is mounted, then sets that ledger aside.

Two of three machines get a fresh configuration folder. The control mounts their disks first.
"""

# known: slow
# known: racy

from lab import CONTROL, TMP, Cluster, verdict
from steps import charged, folder, healthy, problems, spend, until, visits

LATE = [0, 1]
cluster = Cluster()
visits(cluster)
ann = cluster.user("ann")
paid = spend(cluster, ann, "paid")
assert charged(paid) == 1
healthy(cluster)

for node in LATE:
    cluster.kill(node)
for node in LATE:
    config, data = folder(cluster, node, "config"), folder(cluster, node)
    for file in [*config.glob("mark*"), *config.glob("joined.*")]:
        file.unlink()
    if not CONTROL:
        data.rename(TMP / f"disk{node}")
        cluster.start(node)
        assert until((data / "replica/current/state").exists, 40)
        cluster.kill(node)
        data.rename(TMP / f"hidden{node}")
        (TMP / f"disk{node}").rename(data)
for node in LATE:
    cluster.start(node)
retry = spend(cluster, ann, "paid", seconds=20)
aside = sum((folder(cluster, node) / "replica/set-aside").exists() for node in LATE)
verdict(
    not aside and retry == paid,
    f"{aside} nodes set their ledger aside, and the status says: {problems(cluster) or 'healthy'}",
)
