"""A balance shows a charge that the vault lacks, so a restore lowers the day's spend.

The vault's folder goes away, and a job is charged before the nodes notice. It gets no answer. Every disk is
then lost, and the cluster is restored. In the control the vault returns before the disks are lost.
"""

# known: slow

import shutil
import subprocess

from lab import BIN, CONTROL, TMP, Cluster, verdict
from steps import COUNT, DAY, balance, folder, healthy, visits

cluster, vault, away = Cluster(), TMP / "vault", TMP / "away"
vault.mkdir()
attach = [BIN, "vault", "attach", f"file://{vault}", "--dir", str(cluster.dir)]
subprocess.run(attach, env=cluster.env(), check=True, stdout=subprocess.DEVNULL)
visits(cluster, cap={"rho": 100})
ann = cluster.user("ann")

for attempt in range(10):  # the nodes may notice the outage first
    healthy(cluster)
    job = ann, f"job{attempt}", COUNT, DAY, DAY
    vault.rename(away)
    assert cluster.job(*job, wait=1, rho=1)[0] != 200
    before = balance(cluster)["spent"]
    if CONTROL or before == attempt:
        away.rename(vault)
        assert cluster.decided_job(*job, wait=60, rho=1)[0] == 200
    if before > attempt:
        break

for node in range(3):
    cluster.kill(node)
if away.exists():
    away.rename(vault)
for node in range(3):
    shutil.rmtree(folder(cluster, node))
    cluster.start(node)
cluster.cli("restore", "--config", folder(cluster, 0, "config"), "--all", "--yes")
healthy(cluster)
after = balance(cluster)["spent"]
verdict(after >= before, f"the day had spent {before:g}, and after the restore {after:g}")
