"""Reinstalling every first node founds a second ledger, which sells a spent day again.

A day's whole cap is spent. All three machines are erased, and start from their configuration as it was
first written. The steward finds no dataset, and loads it again. The control reinstalls one machine.
"""

# known: racy

import shutil

from lab import CONTROL, Cluster, verdict
from steps import charged, folder, healthy, spend, visits

cluster = Cluster()
visits(cluster)
sold = charged(spend(cluster, cluster.user("ann"), "first"))
assert sold == 1
before = healthy(cluster)["cluster"]

machines = [0] if CONTROL else [0, 1, 2]
for node in machines:
    cluster.kill(node)
    shutil.rmtree(folder(cluster, node))
    config = folder(cluster, node, "config")
    for written in [*config.glob("mark*"), *config.glob("joined.*")]:
        written.unlink()
for node in machines:
    cluster.start(node)
assert healthy(cluster)["cluster"] == before

if cluster.http("GET", "/v1/datasets/visits")[0] == 404:
    visits(cluster)
sold += charged(spend(cluster, cluster.user("bob"), "second"))
verdict(sold <= 1, f"the cluster is healthy, and has released rho {sold:g} on a day whose cap is 1")
