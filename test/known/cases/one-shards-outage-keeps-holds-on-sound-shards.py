# known: slow
# known: racy
"""With no allowance, a hold stays on a shard that has its vault, and keeps out jobs that fit, while another
shard lacks the vault.

Promise: a job needs only its own shards.

Trigger: one ordinary fault. The nodes of one shard lose their way to the store, just as a job across two
shards is sent. The job is told that nothing was charged. Jobs on the other shard's days go on, but can't have
what it holds.

Cause: tellOutcome (internal/ledger/leader/gate.go) withholds an abort that is not shipped, and the sound
shard can't learn it.

PATIENCE=330 waits out the five minutes. The control sends no wide job.
"""

import os
import time

from defaults_s3 import MinIO
from defaults_steps import attach, await_vault
from lab import CONTROL, PORT, Cluster, verdict
from steps import COUNT, DAY_OF_SHARD_0, DAY_OF_SHARD_1, balance, folder, healthy, members, visits

FIRST, LAST, faulty = DAY_OF_SHARD_1, DAY_OF_SHARD_0, False
store = MinIO()
url = store.proxy(lambda *_: not faulty)
c = Cluster(nodes=5, shards=2)
visits(c, FIRST, LAST, cap={"rho": 10})
attach(c, url=url)
home, other = (members(shard) for shard in healthy(c)["shards"])
sound = [node for node in range(5) if node not in home]
assert set(sound) & set(other), (home, other)
for node in sound:
    c.kill(node)
    file = folder(c, node, "config") / "vault.yaml"
    file.write_text(file.read_text().replace(f":{PORT + 91}", f":{PORT + 90}"))
    c.start(node)
    healthy(c)
ann = c.user("ann")
await_vault(c)
deadline = time.time() + 90
while members(healthy(c)["shards"][1])[0] not in sound:
    assert time.time() < deadline
    time.sleep(1)

faulty = True
if not CONTROL:
    assert c.decided_job(ann, "wide", COUNT, FIRST, LAST, sound[0], wait=0, rho=6)[0] == 202
time.sleep(5)
assert c.decided_job(ann, "small", COUNT, FIRST, FIRST, sound[0], rho=1)[0] == 200
status, reply = 0, {}
deadline = time.time() + int(os.environ.get("PATIENCE", "40"))
while status != 200 and time.time() < deadline:
    status, reply = c.job(ann, "narrow", COUNT, FIRST, FIRST, sound[0], rho=5, patience=3600)
    time.sleep(1)
verdict(
    status == 200,
    f"a job on the sound shard gets {status} {reply.get('reason', '')}, "
    f"and its day has {balance(c, FIRST, sound[0])}",
)
