"""A PostgreSQL query whose charge a veto has voided can't be cancelled, and pays later.

The query is charged just as its home's writes to the vault fail, so its session hears `finishing`. The home
then has no majority for 17 seconds. The other shard vetoes the attempt, and another job takes the unlocked
budget. The home voids the charge, and the job waits again. Its client cancels it, to no effect: it hangs, and
pays once budget is unlocked.

In the control the other job comes first, so the query just waits.
"""

# known: racy
# known: slow

import signal
import threading
import time

from clients_pg import connect, paid, run
from lab import CONTROL, PORT, Cluster, verdict
from s3_lab import Bucket
from steps import COUNT, DAY_OF_SHARD_0, DAY_OF_SHARD_1, balance, healthy, members, until, visits
from vault_steps import attach

bucket = Bucket(PORT + 90)
cluster = Cluster(nodes=6, shards=2)
attach(cluster, url=bucket.url)
FIRST, LAST = BOTH = (DAY_OF_SHARD_1, DAY_OF_SHARD_0)
visits(cluster, *BOTH, cap={"rho": 1000}, unlock="paced")
ann, bob = cluster.user("ann"), cluster.user("bob")
cluster.cli("dataset", "policy", "visits", "--policy", "dpf-t", "--parameter", 100000)
cluster.cli("dataset", "unlock", "visits", "--from", FIRST, "--to", LAST, "--fraction", 0.5)
home, other = (members(shard) for shard in healthy(cluster)["shards"])
assert not set(home) & set(other)
assert cluster.decided_job(bob, "warm", COUNT, *BOTH, home[0], rho=1)[0] == 200
connection, ended = connect(cluster, "ann", ann, other[0], options="-c ration.rho=400"), []


def held():
    return float(balance(cluster, FIRST, other[0])["held"])


def take_the_budget():
    assert cluster.decided_job(bob, "other", COUNT, FIRST, FIRST, other[0], rho=400)[0] == 200


def states():
    code, reply = cluster.http("GET", "/v1/jobs", ann, node=other[0])
    return [job["state"] for job in reply["jobs"]] if code == 200 else []


assert until(lambda: not held())
time.sleep(4)
if CONTROL:
    take_the_budget()
else:
    bucket.before = lambda method, key, _: method == "PUT" and "groups/1/record" in key and (503, "SlowDown")
sql = f"{COUNT} WHERE visit_date BETWEEN '{FIRST}' AND '{LAST}'"
threading.Thread(target=lambda: ended.append(run(connection, sql)), daemon=True).start()
if not CONTROL:
    time.sleep(12)
    assert held(), ended
    for node in home:
        cluster.signal(node, signal.SIGSTOP)
    bucket.before = lambda *_: None
    assert until(lambda: not held(), 30)
    take_the_budget()
    for node in home:
        cluster.signal(node, signal.SIGCONT)
assert until(lambda: states() == ["waiting"]), states()
assert not ended, ended
time.sleep(3)
connection.cancel()
was_cancelled = bool(until(lambda: ended, 20))
cluster.cli("dataset", "unlock", "visits", "--from", FIRST, "--to", LAST, "--fraction", 1)
until(lambda: ended, 20)
charges = [job["charged"] for job in paid(cluster, ann)]
verdict(
    was_cancelled and not charges,
    f"cancelled within 20 s: {was_cancelled}; it paid {charges}, and got {ended}",
)
