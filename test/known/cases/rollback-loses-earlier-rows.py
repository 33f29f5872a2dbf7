"""An unnoticed rollback loses earlier rows if a job reads rows whose day a lost reclaim gave back.

Seven nodes have three replicas. One of the catalog's is down, and a second is copied. The last day's rows are
replaced and the day is reclaimed, and the nodes delete the files that this replaced. The copy is restored and
meets the node that was down. They have that day's shard too, and a job reads its old rows. The catalog now
names the deleted files, and must not repeat the reclaim. The control sends no job.
"""

# known: racy
# known: slow

from lab import CONTROL, Cluster, verdict, write
from steps import COUNT, copy_machine, folder, healthy, members, problems, restore_machine, until

LAST = "2025-07-10"  # a day of shard 1

cluster = Cluster(nodes=7, shards=3)
cluster.create("visits", {"age": {"type": "integer", "min": 0, "max": 110}})


def load(first: str, last: str, patients: range, nodes: list[int]) -> None:
    rows = "patient_id,visit_date,age\n" + "".join(f"{n},{last},30\n" for n in patients)
    cluster.cli("load", "visits", write("visits.csv", rows), "--from", first, "--to", last, "--allow-fewer")
    assert until(lambda: not any(list(folder(cluster, node).glob("blocks/*.parcel")) for node in nodes))


load("2025-01-01", LAST, range(1, 200), list(range(7)))
restored, away, _ = sorted(members(healthy(cluster)["catalog"]))
others = [node for node in range(7) if node not in (restored, away)]

cluster.kill(away)
cluster.kill(restored)
copy_machine(cluster, restored)
cluster.start(restored)
load(LAST, LAST, range(200, 400), others)
cluster.cli("dataset", "reclaim", "visits", "--from", LAST, "--to", LAST)

for node in [restored, *others]:
    cluster.kill(node)
restore_machine(cluster, restored)
cluster.start(restored)
cluster.start(away)
eve = cluster.user("eve")
assert CONTROL or until(lambda: cluster.job(eve, "old", COUNT, LAST, LAST, away, rho=1)[0] == 200)
for node in others:
    cluster.start(node)


def shows_loss() -> bool:
    return "every copy of visits from 2025-01-01" in problems(cluster, others[-1])


def is_regained() -> bool:
    found = problems(cluster, others[-1])
    return "repeats those loads" in found and "every copy of visits" not in found


# The status also calls the days lost for a moment before a regaining.
is_lost = until(shows_loss, 30) and not until(is_regained, 20)
verdict(not is_lost, f"only one day was rolled back: {problems(cluster, others[-1]) or 'healthy'}")
