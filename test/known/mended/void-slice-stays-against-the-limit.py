"""A sliced job that a veto has voided still counts against its analyst's limit, and is then refused for good.

The followers of shard 0 are paused for about 17 seconds as it charges a job on one site. The charge is void,
and the job waits again. But its cost stays in the analyst's account on the home's days, so the job is refused
for its own void charge. Her budget shows `mine` 0.7 on a day that has spent 0.2 in all. She never gets that
back. That breaks promises 2 and 5.

The control has the same veto, and a job with no slice.
"""

# known: racy
# known: slow

import signal

from lab import CONTROL, Cluster, verdict, write
from steps import DAY_OF_SHARD_0, DAY_OF_SHARD_1, balance, healthy, members, until
from vault_steps import attach

cluster = Cluster(nodes=6, shards=2)
attach(cluster)
BOTH = (DAY_OF_SHARD_1, DAY_OF_SHARD_0)
cluster.create("visits", {"site": {"type": "category", "values": list("abcdefgh")}}, cap={"rho": 10})
rows = "".join(f"{n},{day},a\n" for n, day in enumerate(BOTH, 1))
cluster.cli(
    "load",
    "visits",
    write("v.csv", "patient_id,visit_date,site\n" + rows),
    "--from",
    BOTH[0],
    "--to",
    BOTH[1],
)
ann, bob = cluster.user("ann"), cluster.user("bob")
cluster.cli("dataset", "policy", "visits", "--default-limit", "1")
home, other = (members(shard) for shard in healthy(cluster)["shards"])
assert not set(home) & set(other)
SQL = "SELECT COUNT(*) FROM visits" + ("" if CONTROL else " WHERE site = 'a'")
assert cluster.decided_job(bob, "warm", SQL, *BOTH, home[0], rho=0.1)[0] == 200
assert cluster.decided_job(ann, "warm", SQL, *BOTH, home[0], rho=0.1)[0] == 200


def held() -> float:
    return float(balance(cluster, DAY_OF_SHARD_1, other[0])["held"])


assert until(lambda: not held())
for node in home[1:]:
    cluster.signal(node, signal.SIGSTOP)
cluster.job(ann, "one", SQL, *BOTH, home[0], wait=1, rho=0.6)
assert held(), "the leader stepped down before it asked for the hold"
assert until(lambda: not held(), 28)
for node in home[1:]:
    cluster.signal(node, signal.SIGCONT)
code, job = cluster.decided_job(ann, "one", SQL, *BOTH, other[0], wait=60, rho=0.6)
print(cluster.http("GET", f"/v1/datasets/visits/budget?from={BOTH[0]}&to={BOTH[1]}", ann)[1])
verdict(
    code == 200,
    f"ann has paid 0.1 of her limit of 1, and her job at 0.6 is {job['state']}",
)
