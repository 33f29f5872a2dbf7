"""With an allowance, one self-chosen ID paid for two requests though the vault was never in an outage.

One node has lost its own way to the vault, and writes its intents through other nodes. The store then
answers 503 for 0.3 s, just as the second request reaches that node. In the control the store does not fail.
"""

# known: slow

import time

from lab import CONTROL, PORT, Cluster, verdict
from steps import folder
from two_shards import pay_and_change_sides, send_id_again, set_up
from vault_steps import MinIO, attach

fails_until, has_way, store = 0.0, True, MinIO()
url = store.proxy(lambda *_: time.time() > fails_until)
store.proxy(lambda *_: has_way or time.sleep(600), PORT + 92)
cluster = Cluster(nodes=7, shards=2)
attach(cluster, "unlocked", url)
ann, index, other = set_up(cluster, cap={"rho": 10})
pay_and_change_sides(cluster, ann, index, other)
(lone,) = set(range(7)) - {*index, *other}

config = folder(cluster, lone, "config") / "vault.yaml"
config.write_text(config.read_text().replace(str(PORT + 91), str(PORT + 92)))
has_way = False
time.sleep(8)
if not CONTROL:
    fails_until = time.time() + 0.3


def mend():
    global has_way
    has_way = True


verdict(*send_id_again(cluster, ann, index, lone, mend))
