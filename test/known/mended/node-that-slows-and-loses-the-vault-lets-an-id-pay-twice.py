"""With an allowance, one self-chosen ID paid for two requests though six of seven nodes had a prompt vault.

The node that takes the second request has 2.5 s a call for eight seconds, and then silence. In the control
its way goes silent without slowing first.
"""

# known: slow

import time

from lab import CONTROL, PORT, Cluster, verdict
from steps import folder
from two_shards import pay_and_change_sides, send_id_again, set_up
from vault_steps import MinIO, attach

delay, store = 0.0, MinIO()
store.proxy(lambda *_: time.sleep(delay) or True)
cluster = Cluster(nodes=7, shards=2)
attach(cluster, "unlocked", store.url)
ann, index, other = set_up(cluster, cap={"rho": 10})
pay_and_change_sides(cluster, ann, index, other)
(lone,) = set(range(7)) - {*index, *other}

config = folder(cluster, lone, "config") / "vault.yaml"
config.write_text(config.read_text().replace(str(PORT + 90), str(PORT + 91)))
time.sleep(5)
delay = 0 if CONTROL else 2.5
time.sleep(8)
delay = 600


def mend():
    global delay
    delay = 0


verdict(*send_id_again(cluster, ann, index, lone, mend))
