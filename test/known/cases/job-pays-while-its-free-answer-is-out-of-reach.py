# known: slow
"""A job pays for an answer that exists, if no copy of that can be read for two minutes.

Promise: a job pays nothing if an earlier answer is accurate enough.

Trigger: the folder of answers is away for one start of the node. The control leaves it in place.

Cause: a job that fits must run within five minutes (journal/bugs/free-answer-out-of-reach.md).
"""

from lab import CONTROL, TMP, Cluster, verdict, write
from steps import DAY, until

cluster = Cluster(nodes=1, replicas=1)
cluster.create("visits", {"kind": {"type": "category", "values": ["emergency"]}})
file = write("visits.csv", f"patient_id,visit_date,kind\n1,{DAY},emergency\n")
cluster.cli("load", "visits", file, "--from", DAY, "--to", DAY)


def ask(name):
    return cluster.decided_job(
        cluster.admin, name, "SELECT COUNT(*) FROM visits", DAY, DAY, rho=1, reuse=True
    )[1]


assert ask("first")["charged"]
cluster.kill(0)
for path in [] if CONTROL else list(TMP.glob("**/answers/**/*")):
    if path.is_file():
        path.rename(TMP / f"away-{path.parent.name}-{path.name}")
cluster.start(0)
until(lambda: ask("again")["state"] != "waiting", 400)
again = ask("again")
verdict(not again.get("charged"), f"the same question is {again['state']}, and paid {again.get('charged')}")
