"""Machines outside a shard vouch for the clock of its one restored replica, which sells a cap twice.

There is no vault. Of five machines, that replica's is put back together with the two that have none.
Cause: mostKeptTime in replica/losttime.go counts most of the known machines, and not most of each group.
The control restarts the peer with no boot.
"""

# known: slow
# known: racy
# known: needs time namespaces

import subprocess
import time
import uuid

from lab import CONTROL, TMP, Cluster, spawn, verdict, write
from steps import (
    charged,
    copy_machine,
    folder,
    healthy,
    members,
    memory,
    restore_machine,
    spend,
    visits,
)

cluster = Cluster(nodes=5, replicas=3)
visits(cluster)
ann = cluster.user("ann")
group = members(healthy(cluster)["shards"][0])
witnesses, restored, away = group[:1], group[1:2] + [n for n in range(5) if n not in group], group[2]
machine: dict[int, list] = {}


def start(node: int) -> None:
    command = [*machine.get(node, []), cluster.binary, *cluster.nodes[node]["command"][1:]]
    cluster.nodes[node]["pid"] = spawn(command, f"restarted{node}.log").pid


def boot(node: int) -> None:
    """Empties the node's /dev/shm, and gives it a new boot ID, in a mount namespace of its own."""
    for path in memory(cluster, node):
        path.unlink()
    name = write(f"boot{node}", f"{uuid.uuid4()}\n")
    machine[node] = [
        "unshare",
        "--mount",
        "sh",
        "-c",
        f'mount --bind {name} /proc/sys/kernel/random/boot_id && exec "$@"',
        "sh",
    ]


time.sleep(3)
for node in restored:
    cluster.kill(node)
    copy_machine(cluster, node)
    (TMP / "snapshot").rename(TMP / f"snapshot{node}")
copied = time.time()
cluster.kill(away)
if not CONTROL:
    boot(away)
start(away)
time.sleep(5)
if not CONTROL:  # as the status advises. It is true: this machine is never restored.
    subprocess.run([cluster.binary, "disk", "vouch", "--config", folder(cluster, away, "config")], check=True)
time.sleep(3)
cluster.kill(away)
for node in restored:
    start(node)
sold = charged(spend(cluster, ann, "first", node=witnesses[0]))
assert sold == 1
time.sleep(1)
for node in set(range(5)) - {away}:
    cluster.kill(node)
lost = int(time.time() - copied)
for node in restored:
    (TMP / f"snapshot{node}").rename(TMP / "snapshot")
    restore_machine(cluster, node)
    (TMP / "snapshot").rename(TMP / f"snapshot{node}")
    machine[node] = ["unshare", "--time", f"--monotonic=-{lost}"]
for node in [*restored, away]:
    start(node)
second = spend(cluster, ann, "second", node=away, seconds=15)
sold += charged(second)
verdict(
    sold <= 1,
    f"three machines of five were put back by {lost} s, and rho {sold:g} was sold of a cap of 1",
)
