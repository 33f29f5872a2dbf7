"""With an allowance, one self-chosen ID pays for two requests though the vault is never in an outage.

As mended/id-names-two-requests-beside-a-vault.py, but the vault has the allowance `unlocked`, and while the
second request is sent its store takes 1.1 s a call. That is no outage (1 s of failures, or 3 of silence),
and the first request's intent is in the vault.

Cause: declare in internal/ledger/client/intents.go gives the write and the listing 2 s together
(briefPatience). With an allowance, any error then counts as "no other home", whether or not the vault is in
an outage.

In the control the store is not slowed.
"""

import threading
import time

from lab import CONTROL, Cluster, verdict
from two_shards import pay_and_change_sides, send_id_again, set_up
from vault_steps import MinIO, attach

slow = threading.Event()
url = MinIO().proxy(lambda *_: time.sleep(1.1 * slow.is_set()) or True)
cluster = Cluster(nodes=7, shards=2)
attach(cluster, "unlocked", url)
ann, index, other = set_up(cluster, cap={"rho": 10})
pay_and_change_sides(cluster, ann, index, other)
if not CONTROL:
    slow.set()
verdict(*send_id_again(cluster, ann, index, other[0], slow.clear))
