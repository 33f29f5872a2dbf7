"""With an allowance, one self-chosen ID paid for two requests though the vault was never in an outage.

The store answers 503 for 0.3 s, just as the second request arrives. In the control it does not fail.
"""

import time

from lab import CONTROL, Cluster, verdict
from two_shards import pay_and_change_sides, send_id_again, set_up
from vault_steps import MinIO, attach

fails_until = 0.0
url = MinIO().proxy(lambda *_: time.time() > fails_until)
cluster = Cluster(nodes=7, shards=2)
attach(cluster, "unlocked", url)
ann, index, other = set_up(cluster, cap={"rho": 10})
pay_and_change_sides(cluster, ann, index, other)
if not CONTROL:
    fails_until = time.time() + 0.3
verdict(*send_id_again(cluster, ann, index, other[0], lambda: None))
