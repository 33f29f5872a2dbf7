"""An unnoticed rollback of the catalog loses earlier rows if the dataset is changed before it is noticed.

Seven nodes have three replicas. One of the catalog's is down, and a second is copied. One more day is loaded,
and the nodes delete the files that its checkpoint replaced. The copy is restored and meets the node that was
down, and a source is expected. The catalog now names the deleted files, and can't repeat the lost load, since
the two histories gave that source's number to different senders. The control adds a user instead.
"""

# known: racy
# known: slow

from lab import CONTROL, Cluster, verdict, write
from steps import copy_machine, folder, healthy, members, problems, restore_machine, until

cluster = Cluster(nodes=7)
cluster.create("visits", {"age": {"type": "integer", "min": 0, "max": 110}})


def load(first: str, last: str, patients: range, nodes: list[int], *flags: str) -> None:
    rows = "patient_id,visit_date,age\n" + "".join(f"{n},{first},30\n" for n in patients)
    cluster.cli("load", "visits", write("visits.csv", rows), "--from", first, "--to", last, *flags)
    assert until(lambda: not any(list(folder(cluster, node).glob("blocks/*.parcel")) for node in nodes))


load("2025-01-01", "2025-06-30", range(1, 200), list(range(7)))
restored, away, _ = sorted(members(healthy(cluster)["catalog"]))
others = [node for node in range(7) if node not in (restored, away)]

cluster.kill(away)
cluster.kill(restored)
copy_machine(cluster, restored)
cluster.start(restored)
load("2025-07-01", "2025-07-01", range(200, 400), others, "--source", "south")

for node in [restored, *others]:
    cluster.kill(node)
restore_machine(cluster, restored)
cluster.start(restored)
cluster.start(away)
if CONTROL:
    cluster.user("eve")
else:
    cluster.cli("source", "expect", "visits", "north", "--from", "2025-07-01", check=False)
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
