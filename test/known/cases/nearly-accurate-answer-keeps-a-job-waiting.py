"""An answer that is nearly accurate enough hides a better whole answer from a job that waits.

Promise (docs/analyst.md, Free answers): a row of an earlier answer that is accurate enough is free.

Trigger: two counts of the women wait at rho 0.101. Another analyst buys them at 0.1, and then by sex at 0.5.

Cause: the home names one whole answer, which ExcerptWaiting rejects. Only new jobs and quotes search again.

The control leaves out the answer at 0.1.
"""

import time

from budget_steps import blocks, create, day, load
from lab import CONTROL, Cluster, verdict

COUNTS = "COUNT(*), COUNT(*) FILTER (WHERE age > 17)"
ROW, WHOLE = f"SELECT {COUNTS} FROM visits WHERE sex = 'F'", f"SELECT sex, {COUNTS} FROM visits GROUP BY sex"
cluster = Cluster()
ann, bob = cluster.user("ann"), cluster.user("bob")
create(
    cluster,
    cap={"rho": 2400},
    unlock="paced",
    columns={
        "sex": {"type": "category", "values": ["F", "M"]},
        "age": {"type": "integer", "min": 0, "max": 99},
    },
)
cluster.cli("dataset", "policy", "visits", "--weight", "ann=0.01", "--weight", "bob=100")
load(
    cluster, "patient_id,visit_date,sex,age", [(n + 1, day(n % 2), "F", n) for n in range(50)], day(0), day(1)
)


def ask(user, name, sql, on, rho, wait=10):
    return cluster.decided_job(user, f"{name}{on}", sql, day(on), day(on), rho=rho, reuse=True, wait=wait)[1]


# The scheduler's first step would make room again if it came after the drain. The next is in an hour.
while not blocks(cluster, day(1), day(1))[0]["unlocked"]:
    time.sleep(0.1)
assert ask(cluster.admin, "drain", "SELECT COUNT(*) FROM visits", 1, 25)["charged"]  # leaves only shares
waiting = ask(ann, "again", ROW, 1, 0.101, wait=0)
assert waiting["state"] == "waiting", waiting
assert CONTROL or ask(bob, "row", ROW, 1, 0.1)["charged"]
assert ask(bob, "whole", WHOLE, 1, 0.5)["charged"]
state = ask(ann, "again", ROW, 1, 0.101, wait=8)["state"]
fresh = ask(ann, "fresh", ROW, 1, 0.101).get("charged")
cluster.cli("dataset", "unlock", "visits", "--from", day(1), "--to", day(1), "--fraction", 1)
charged = ask(ann, "again", ROW, 1, 0.101, wait=20)["charged"]
verdict(
    not charged,
    f"a new job is charged {fresh}; one that waited is {state}, and after an unlock is charged {charged}",
)
