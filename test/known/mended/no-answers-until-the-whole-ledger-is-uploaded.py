"""The vault is away for a few seconds, and the nodes are stopped cleanly meanwhile, as when a site is shut
down. Once everything is back, no job is answered until the shard's whole history has been uploaded again,
one file at a time, though the vault lacks only a few entries. The wait grows with every job that was ever
stored: a year of 30,000 jobs a day is about 3.6 GB, or six minutes at 10 MB/s. All replicas and the vault
are in reach, so that breaks promise 5.

Cause: history.recent in internal/shipping/history.go has unshipped entries only in memory, and a clean stop
writes a savepoint past them. So leader.adoptFiles in uploads.go drops its draft, and draft.isReady lets no
record be written until a new snapshot is complete.

In the control the vault stays in reach while the nodes stop.
"""

# known: large

import signal
import time

import history_vault
import lab
import s3_lab

BYTES_PER_SECOND = 4 << 20
bucket = s3_lab.Bucket(lab.PORT + 90)
cluster = history_vault.cluster_with(bucket)
history_vault.grow_ledger(cluster, 100)
if not history_vault.ask(cluster, "before", 30)[0]:
    raise RuntimeError("no answer before the fault")
time.sleep(3)
ledger = history_vault.size(bucket, "groups/1/")

if not lab.CONTROL:
    bucket.before = lambda *_: (503, "ServiceUnavailable")
history_vault.ask(cluster, "during", 2)
for node in range(3):
    cluster.signal(node, signal.SIGTERM)
deadline = time.time() + 60
while any(cluster.memory(node) for node in range(3)) and time.time() < deadline:
    time.sleep(0.1)

uploaded = []


def at_a_links_speed(method, key, request):
    if method == "PUT":
        uploaded.append(int(request.headers["Content-Length"]))
        time.sleep(uploaded[-1] / BYTES_PER_SECOND)


bucket.before = at_a_links_speed
began = time.time()
cluster.restart(0, 1, 2, wait=False)
answered, reason = history_vault.ask(cluster, "afterwards", 120)
lab.verdict(
    answered and sum(uploaded) < ledger / 2,
    f"with a ledger of {ledger >> 20} MB, the first job was "
    f"{'answered' if answered else f'still waiting, {reason},'} "
    f"{time.time() - began:.0f} s after the start, once {sum(uploaded) >> 20} MB had been uploaded",
)
