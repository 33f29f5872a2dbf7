"""Release 0.6.0 fills its vault with the parts of failed snapshots, and its nodes are started with this
release. Before they have made room, one of the three loses its disk and rejoins. All nodes are up, so the
parts must be deleted.

In the control that node is only killed and started again.
"""

# known: large
# known: needs 0.6.0

import itertools
import os
import signal
import subprocess
import time

import history_vault
import lab
import s3_lab
import vault_site

ROOM = 400 << 20
present, lab.BIN = lab.BIN, os.environ["RATION_PREVIOUS_BIN"]
bucket = s3_lab.Bucket(lab.PORT + 90)
cluster = history_vault.cluster_with(bucket)
writes, is_failing = itertools.count(1), True


def before(method, key, request):
    if method != "PUT":
        return None
    if is_failing and int(request.headers["Content-Length"]) > 2 << 20 and next(writes) % 6 == 0:
        return 503, "SlowDown"
    return (507, "XMinioStorageFull") if history_vault.size(bucket) >= ROOM else None


bucket.before = before
history_vault.grow_ledger(cluster, 40)
deadline = time.time() + 120
while history_vault.size(bucket) < ROOM:
    if time.time() > deadline:
        raise RuntimeError("the vault has not filled")
    time.sleep(1)
is_failing = False
history_vault.ask(cluster, "meanwhile", 5)
for node in range(3):
    cluster.signal(node, signal.SIGTERM)
while any(cluster.memory(node) for node in range(3)) and time.time() < deadline + 60:
    time.sleep(0.1)

full, began, cluster.binary = history_vault.size(bucket), time.time(), present
cluster.restart(0, 1, 2, wait=False)
time.sleep(4)
if lab.CONTROL:
    cluster.restart(2, wait=False)
else:
    vault_site.lose_disks(cluster, [2])
answered, reason = history_vault.ask(cluster, "afterwards", 120)
waited = time.time() - began
command = [present, "vault", "drill", "--config", cluster.dir / "config/node1"]
drill = subprocess.run(command, capture_output=True, text=True)
lab.verdict(
    answered and drill.returncode == 0,
    f"the bucket went from {full >> 20} to {history_vault.size(bucket) >> 20} MB; after {waited:.0f} s a job "
    f"was {'answered' if answered else f'not answered: {reason}'}, and the drill said "
    f"{(drill.stdout + drill.stderr)[-200:]!r}",
)
