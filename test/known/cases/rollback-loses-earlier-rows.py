"""An unnoticed rollback of the catalog loses earlier rows if it loses a reclaim.

Seven nodes have three replicas. One of the catalog's is down, and a second is copied. One more day is loaded
and reclaimed, and the nodes delete the files that this replaced. The copy is restored and meets the node that
was down, and a user is added. The catalog now names the deleted files, and can't repeat the lost changes,
since a job may have read the reclaimed day meanwhile. The control reclaims nothing.
"""

# known: racy
# known: slow

from lab import CONTROL, Cluster, verdict, write
from steps import copy_machine, folder, healthy, members, problems, restore_machine, until

cluster = Cluster(nodes=7)
cluster.create("visits", {"age": {"type": "integer", "min": 0, "max": 110}})


def load(first: str, last: str, patients: range, nodes: list[int]) -> None:
    rows = "patient_id,visit_date,age\n" + "".join(f"{n},{first},30\n" for n in patients)
    cluster.cli("load", "visits", write("visits.csv", rows), "--from", first, "--to", last)
    assert until(lambda: not any(list(folder(cluster, node).glob("blocks/*.parcel")) for node in nodes))


load("2025-01-01", "2025-06-30", range(1, 200), list(range(7)))
restored, away, _ = sorted(members(healthy(cluster)["catalog"]))
others = [node for node in range(7) if node not in (restored, away)]

cluster.kill(away)
cluster.kill(restored)
copy_machine(cluster, restored)
cluster.start(restored)
load("2025-07-01", "2025-07-01", range(200, 400), others)
if not CONTROL:
    cluster.cli("dataset", "reclaim", "visits", "--from", "2025-07-01", "--to", "2025-07-01")

for node in [restored, *others]:
    cluster.kill(node)
restore_machine(cluster, restored)
cluster.start(restored)
cluster.start(away)
cluster.user("eve")
for node in others:
    cluster.start(node)


def shows_loss() -> bool:
    return "every copy of visits from 2025-01-01" in problems(cluster, others[-1])


def is_regained() -> bool:
    found = problems(cluster, others[-1])
    return "repeats those loads" in found and "every copy of visits" not in found


# The status also calls the days lost for a moment before a regaining.
is_lost = until(shows_loss, 30) and not until(is_regained, 20)
verdict(not is_lost, f"only the load of July was rolled back: {problems(cluster, others[-1]) or 'healthy'}")
