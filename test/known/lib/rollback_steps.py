"""Steps that the cases about old copies of machines share."""

import atexit
import shutil
import signal
import subprocess
import time

from lab import TMP
from steps import folder, healthy, memory


def attach(cluster, *urls, allowance="none"):
    cluster.cli("vault", "attach", *urls, "--dir", cluster.dir, "--allowance", allowance)
    healthy(cluster)
    atexit.register(lambda: (cluster.stop(), reboot(cluster, everyone(cluster))))


def everyone(cluster):
    return range(len(cluster.nodes))


def kill(cluster, nodes):
    for node in nodes:
        cluster.signal(node, signal.SIGKILL)
    for node in nodes:
        if cluster.nodes[node]["pid"]:
            cluster.kill(node)


def start(cluster, nodes):
    for node in nodes:
        cluster.start(node)


def reboot(cluster, nodes):
    """Empties what stopped nodes keep in their machines' memory."""
    for node in nodes:
        for path in memory(cluster, node):
            path.unlink(missing_ok=True)


def back_up(cluster, nodes, name="backup"):
    """Copies the folders of stopped nodes."""
    for node in nodes:
        for part in "config", "data":
            shutil.copytree(folder(cluster, node, part), TMP / name / str(node) / part)


def put_back(cluster, nodes, name="backup"):
    """Gives stopped nodes their copied folders, on machines that have booted."""
    for node in nodes:
        for part in "config", "data":
            shutil.rmtree(folder(cluster, node, part), ignore_errors=True)
            shutil.copytree(TMP / name / str(node) / part, folder(cluster, node, part))
    reboot(cluster, nodes)


def restore(cluster, *what, node=0, wait="1m"):
    words = [
        cluster.binary,
        "restore",
        "--config",
        folder(cluster, node, "config"),
        *what,
        "--yes",
        "--wait",
        wait,
    ]
    return subprocess.run([*map(str, words)], capture_output=True, text=True, env=cluster.env(), timeout=200)


def snapshot(cluster, nodes, name="backup"):
    """Copies the folders of running nodes at one moment."""
    for node in nodes:
        cluster.signal(node, signal.SIGSTOP)
    time.sleep(0.1)
    back_up(cluster, nodes, name)
    for node in nodes:
        cluster.signal(node, signal.SIGCONT)
