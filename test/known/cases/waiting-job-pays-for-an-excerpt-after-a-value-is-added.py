# known: slow
"""Once an update has added a value to its column, a waiting job gets no excerpt: its quote says free, and it
pays.

Promise (T10, G10): a job pays nothing if it is an excerpt of an earlier answer that is accurate enough.

Trigger: Ann's count of region R2 waits. The steward adds the region R4. Bob pays for all regions. The steward
unlocks.

In the control the update adds a value to another column.

Cause (from reading): the waiting job looks for whole answers as it was planned before the update, and
ExcerptWaiting in internal/server/pipeline/excerpt.go gives up on a job whose fingerprint an update has
changed.
"""

import json
import time

from budget_steps import create, day, load, quote
from lab import CONTROL, Cluster, verdict, write

ONE = "SELECT COUNT(*) FROM visits WHERE region = 'R2'"
cluster = Cluster(nodes=1, replicas=1)
schema = create(
    cluster,
    columns={
        "region": {"type": "category", "values": ["R1", "R2", "R3"]},
        "sex": {"type": "category", "values": ["F"]},
    },
)
load(
    cluster,
    "patient_id,visit_date,region,sex",
    [(n + 1, day(n % 7), "R2", "F") for n in range(700)],
    day(0),
    day(6),
)
ann, bob = cluster.user("ann"), cluster.user("bob")
cluster.cli("dataset", "policy", "visits", "--weight", "bob=100", "--weight", "ann=0.1")


def ask(token, name, sql, wait=30):
    return cluster.decided_job(token, name, sql, day(0), day(6), wait=wait, error=25, reuse=True)


assert ask(ann, "mine", ONE, wait=0)[0] == 202
schema["columns"]["sex" if CONTROL else "region"]["values"].append("R4")
cluster.cli("dataset", "update", write("newer.yaml", json.dumps(schema)))
assert ask(bob, "all", "SELECT region, COUNT(*) FROM visits GROUP BY region")[1]["charged"]
time.sleep(5)
assert quote(cluster, ann, ONE, day(0), day(6), error=25).get("reused")
cluster.cli("dataset", "unlock", "visits", "--from", day(0), "--to", day(6), "--fraction", 0.6)
code, reply = ask(ann, "mine", ONE)
assert code == 200, reply
verdict(not reply["charged"], f"the quote says that the job is free, and it paid rho {reply['charged']}")
