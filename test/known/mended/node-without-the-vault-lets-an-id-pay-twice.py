"""As slow-vault-lets-an-id-pay-twice.py, but the store is fast, and only the node that takes the second
request has lost its way to it. The job's home and every other node reach the vault. In the control that
node does too.
"""

import threading
import time

from lab import CONTROL, PORT, Cluster, verdict
from steps import folder
from two_shards import pay_and_change_sides, send_id_again, set_up
from vault_steps import MinIO, attach

cut, store = threading.Event(), MinIO()
store.proxy(lambda *_: not cut.is_set())
cluster = Cluster(nodes=7, shards=2)
attach(cluster, "unlocked", store.url)
ann, index, other = set_up(cluster, cap={"rho": 10})
pay_and_change_sides(cluster, ann, index, other)

config = folder(cluster, other[-1], "config") / "vault.yaml"
config.write_text(config.read_text().replace(str(PORT + 90), str(PORT + 91)))
time.sleep(5)
if not CONTROL:
    cut.set()
time.sleep(14)
verdict(*send_id_again(cluster, ann, index, other[-1], cut.clear))
