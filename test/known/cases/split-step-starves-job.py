"""After two shards have each made the same unlock step alone, a job that fits waits in a healthy cluster.

Six nodes hold two shards, whose nodes are paused in turn while a step falls due. Only shard 0 knows of ann's
latest jobs, so their rates differ. Every pass then keeps room for a job of hers that shard 0 refuses, and
leaves none for bob's. The case watches it for 20 seconds. The control pauses nothing.
"""

# known: racy
# known: slow

import signal
import time

from lab import CONTROL, Cluster, verdict
from steps import COUNT, DAY, DAY_OF_SHARD_0, DAY_OF_SHARD_1, balance, healthy, members, until, visits

STEP = 25
cluster = Cluster(nodes=6, shards=2)
visits(cluster, DAY_OF_SHARD_1, DAY, unlock="paced")
ann, bob, *crowd = (cluster.user(f"analyst{n}") for n in range(50))
newest, older = (members(shard) for shard in healthy(cluster)["shards"])
assert not set(newest) & set(older)


def send(token: str, name: str, rho: float) -> int:
    return cluster.job(token, name, COUNT, DAY, DAY, wait=0, rho=rho)[0]


def add_demand(token: str, name: str, rho: float) -> None:
    cluster.job(token, name, COUNT, DAY_OF_SHARD_0, DAY_OF_SHARD_0, wait=0, rho=rho, patience=0)


def set_day(seconds: int) -> None:
    path = "/v1/datasets/visits/policy"
    assert until(lambda: cluster.http("PATCH", path, body={"day_seconds": seconds})[0] == 200, 15)


def signal_all(nodes: list[int], number: int) -> None:
    for node in [] if CONTROL else nodes:
        cluster.signal(node, number)


# A contended dataset, a little over a day old. The day is shortened only to reach a step.
assert send(bob, "earlier", 0.2) == send(ann, "earlier", 0.021) == 200
for n, token in enumerate(crowd):
    add_demand(token, "crowd", 0.1)
    add_demand(bob, f"small{n}", 0.0001)
set_day(4)
time.sleep(4)
set_day(24 * STEP)
due = time.time() + STEP
time.sleep(1)
for n in range(30):
    add_demand(ann, f"small{n}", 0.0001)

time.sleep(due - 8 - time.time())
signal_all(newest, signal.SIGSTOP)
time.sleep(13)
signal_all(older, signal.SIGSTOP)
signal_all(newest, signal.SIGCONT)
time.sleep(8)
signal_all(older, signal.SIGCONT)
set_day(86400)
assert time.time() < due + STEP - 2, "another step fell due"
healthy(cluster)

assert send(ann, "too-much", 0.04) == send(bob, "fits", 0.02) == 202
opened = round(balance(cluster)["spent"] + 0.03, 6)
cluster.cli("dataset", "unlock", "visits", "--from", DAY, "--to", DAY, "--fraction", opened)
ran = until(lambda: send(bob, "fits", 0.02) == 200, 20)
day = balance(cluster)
free = day["unlocked"] - day["spent"] - day["held"]
verdict(
    ran, f"bob's job of rho 0.02 {'ran' if ran else 'still waits'}, and {free:.3f} is unlocked and unused"
)
