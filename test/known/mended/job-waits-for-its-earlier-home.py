"""A new job got 503 while a shard was away that has none of its days, because a lookup once led there.

Promise 5. The job's day comes from a lookup, and an update has moved it from shard 0 to shard 1. The retry
of a job from before the update must still not pay again. In the control, the lookup never led to shard 0.
"""

from typing import Any

from lab import CONTROL, Cluster, verdict, write
from steps import DAY_OF_SHARD_0, DAY_OF_SHARD_1, healthy, members

SQL = "SELECT COUNT(*) FROM visits WHERE visit_date = (SELECT MAX(due) FROM calendar)"
cluster = Cluster(nodes=6, shards=2)
write("calendar.csv", f"due\n{DAY_OF_SHARD_1 if CONTROL else DAY_OF_SHARD_0}\n2000-01-01\n")
calendar = {"file": "calendar.csv", "columns": {"due": "date"}}
cluster.create("visits", {"age": {"type": "integer", "min": 0, "max": 110}}, lookups={"calendar": calendar})
rows = write("visits.csv", f"patient_id,visit_date,age\n1,{DAY_OF_SHARD_1},30\n2,{DAY_OF_SHARD_0},30\n")
cluster.cli("load", "visits", rows, "--from", DAY_OF_SHARD_1, "--to", DAY_OF_SHARD_0)
ann = cluster.user("ann")


def ask(name: str, node: int, seconds: float) -> tuple[int, Any]:
    return cluster.decided_job(ann, name, SQL, DAY_OF_SHARD_1, DAY_OF_SHARD_0, node, rho=1, seconds=seconds)


assert ask("old", 0, 120)[0] == 200
cluster.cli("dataset", "update", write("calendar.csv", f"due\n{DAY_OF_SHARD_1}\n").with_name("visits.yaml"))
earlier, home = (members(shard) for shard in healthy(cluster)["shards"])
for node in earlier[:2]:
    cluster.kill(node)
new, retry = ask("new", home[0], 60), ask("old", home[0], 0)
verdict(
    new[0] == 200 and retry[0] == (200 if CONTROL else 503),
    f"a job that needs only shard 1 gets {new[0]}: {new[1].get('reason')}. A retry gets {retry[0]}",
)
