"""A job that was refused "for good" in an outage of the vault pays if it is sent again after a restore.

The vault's folder goes away, and a job is refused at its analyst's limit. Every disk is then lost, the
cluster is restored, and a steward raises the limit. In the control the job is refused before the outage.
"""

# known: slow

import shutil
import subprocess

from lab import BIN, CONTROL, TMP, Cluster, verdict
from steps import charged, folder, healthy, problems, spend, until, visits

cluster, vault = Cluster(), TMP / "vault"
vault.mkdir()
attach = [BIN, "vault", "attach", f"file://{vault}", "--dir", str(cluster.dir)]
subprocess.run(attach, env=cluster.env(), check=True, stdout=subprocess.DEVNULL)
visits(cluster, cap={"rho": 2})
ann = cluster.user("ann")
cluster.cli("dataset", "policy", "visits", "--limit", "ann=0.5")
if CONTROL:
    spend(cluster, ann, "job")
assert charged(spend(cluster, cluster.admin, "shipped"))  # so the vault has all that came before

vault.rename(TMP / "away")
assert until(lambda: "nodes [1 2 3] have not reached the vault" in problems(cluster))
code, refusal = spend(cluster, ann, "job")
if code != 503:
    assert (code, refusal["id"]) == (422, "job"), refusal

for node in range(3):
    cluster.kill(node)
(TMP / "away").rename(vault)
for node in range(3):
    shutil.rmtree(folder(cluster, node))
    cluster.start(node)
cluster.cli("restore", "--config", folder(cluster, 0, "config"), "--all", "--yes")
healthy(cluster)
cluster.cli("dataset", "policy", "visits", "--limit", "ann=1")
retry = spend(cluster, ann, "job")
verdict(
    code in (503, retry[0]), f"the job got {code}, and its retry gets {retry[0]} and pays {charged(retry):g}"
)
