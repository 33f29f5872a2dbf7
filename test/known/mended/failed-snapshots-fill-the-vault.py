"""For a while, one large write in twelve to the vault's S3 bucket gets 503 SlowDown. A young ledger does
not mind. But once a shard's snapshot has twelve parts of 4 MB, it is never finished, and each try leaves
its parts in the bucket. In seconds they fill a bucket that was three quarters empty. From then on no job is
answered, also after the bucket has stopped failing, and the cluster never deletes the parts. That breaks
promise 5, and "the cluster catches up by itself afterwards". A year of 30,000 jobs a day makes about 900
parts, which are sent again daily, so far rarer errors suffice.

Cause: writeSnapshot in internal/shipping/files.go gives up at its first failed Put, which the S3 client
does not repeat. leader.snapshot in uploads.go begins again 250 ms later, under a new ID. Only trim deletes
the parts of earlier tries, and it runs only after a snapshot has succeeded.

The control's bucket has the same size, and fails no write until it is full.
"""

# known: large

import time

import history_vault
import lab
import s3_lab

ROOM = 600 << 20
bucket = s3_lab.Bucket(lab.PORT + 90)
cluster = history_vault.cluster_with(bucket)
history_vault.limit(bucket, ROOM, 0 if lab.CONTROL else 12)
began = time.time()
for _ in range(6):
    if history_vault.size(bucket) < ROOM:
        history_vault.grow_ledger(cluster, 20, 15)
while time.time() - began < 60 and not lab.CONTROL and history_vault.size(bucket) < ROOM:
    time.sleep(1)
history_vault.limit(bucket, ROOM)
time.sleep(5)
answered, reason = history_vault.ask(cluster, "afterwards", 40)
tries = {key.rsplit("-", 1)[0] for key in list(bucket.files) if "/1/state/" in key}
seen = (
    f"the bucket has {history_vault.size(bucket) >> 20} of {ROOM >> 20} MB, with "
    f"{history_vault.size(bucket, '/state/') >> 20} MB in "
    f"{len(tries)} snapshots of one shard; after the errors ended a job was "
    f"{'answered' if answered else f'not answered for 45 s: {reason}'}"
)
lab.verdict(answered, seen)
