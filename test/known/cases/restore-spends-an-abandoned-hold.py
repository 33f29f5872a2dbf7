"""A restore turns a hold into spend, on some of the days of a job that was never charged.

Six nodes with a vault hold two shards. The followers of shard 0 are paused, and its leader is at once sent a
job over both. Shard 1 logs the hold. Shard 0 then loses every disk and is restored, with no outcome for
that job. In the control only its leader loses a disk, so nothing is restored and the hold returns.
"""

# known: slow

import shutil
import signal
import subprocess

from lab import BIN, CONTROL, TMP, Cluster, verdict
from steps import COUNT, DAY_OF_SHARD_0, DAY_OF_SHARD_1, balance, folder, healthy, members, until, visits

DAYS = DAY_OF_SHARD_1, DAY_OF_SHARD_0
cluster = Cluster(nodes=6, shards=2)
(TMP / "vault").mkdir()
attach = [BIN, "vault", "attach", f"file://{TMP}/vault", "--dir", str(cluster.dir)]
subprocess.run(attach, env=cluster.env(), check=True, stdout=subprocess.DEVNULL)
visits(cluster, *DAYS)
ann = cluster.user("ann")

for attempt in range(10):  # the leader may step down before it asks for the hold
    assert cluster.decided_job(ann, f"warm{attempt}", COUNT, *DAYS, wait=60, rho=1 / 64)[0] == 200
    status = healthy(cluster)
    home, (other, *_) = (members(shard) for shard in status["shards"])
    assert until(lambda: not balance(cluster, DAY_OF_SHARD_1)["held"])
    for node in home[1:]:
        cluster.signal(node, signal.SIGSTOP)
    cluster.job(ann, f"wide{attempt}", COUNT, *DAYS, home[0], wait=1, rho=1 / 16)
    if balance(cluster, DAY_OF_SHARD_1, other)["held"]:
        break
    for node in home[1:]:
        cluster.signal(node, signal.SIGCONT)
else:
    raise RuntimeError("shard 1 took no hold")

for node in home:
    cluster.kill(node)
for node in home[:1] if CONTROL else home:
    shutil.rmtree(folder(cluster, node))
for node in home:
    cluster.start(node)
if not CONTROL:
    catalog = set(members(status["catalog"]))
    also = ["--catalog"] if 2 * len(catalog & set(home)) > len(catalog) else []
    cluster.cli("restore", "--config", folder(cluster, other, "config"), "--shard", 0, *also, "--yes")
healthy(cluster)

assert until(lambda: not balance(cluster, DAY_OF_SHARD_1)["held"])
first, second = (balance(cluster, day)["spent"] for day in DAYS)
code = cluster.http("GET", f"/v1/jobs/wide{attempt}", ann)[0]
verdict(first == second, f"the job gets {code}, and its two days have spent {first:g} and {second:g}")
