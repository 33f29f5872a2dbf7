#!/usr/bin/env python3
"""One node takes a second to open each file. Its jobs wait for that, though other nodes have copies."""
# known: slow

import fcntl
import os
import re
import signal
import threading
import time

from lab import CONTROL, Cluster, verdict, write
from steps import COUNT, folder, healthy, problems, until

FIRST, LAST = "2026-01-01", "2026-01-30"
cluster = Cluster()
cluster.create("visits", {"age": {"type": "integer", "min": 0, "max": 110}})
rows = "".join(f"{n},2026-01-{day:02},30\n" for day in range(1, 31) for n in range(1, 30_000))
file = write("visits.csv", "patient_id,visit_date,age\n" + rows)
cluster.cli("load", "visits", file, "--from", FIRST, "--to", LAST)
analyst = cluster.user("ann")
healthy(cluster)
assert until(lambda: not list(folder(cluster, 0).glob("blocks/*.parcel")), 120)
cluster.kill(0)
settings = folder(cluster, 0, "config") / "node.yaml"
settings.write_text(re.sub(r"block_memory_mib: \d+", "block_memory_mib: 1", settings.read_text()))
cluster.start(0)
healthy(cluster)


def take_lease(descriptor: int) -> bool:
    try:
        fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    except BlockingIOError:  # the node is checking this file, as it does after a start
        return False
    return True


def delay_openings(descriptor: int) -> None:
    """Linux makes another process wait to open a file until this one has given up its lease."""
    while until(lambda: take_lease(descriptor)):
        while fcntl.fcntl(descriptor, fcntl.F_GETLEASE) == fcntl.F_WRLCK:
            time.sleep(0.05)
        time.sleep(0 if CONTROL else 1)
        fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_UNLCK)


signal.signal(signal.SIGIO, signal.SIG_IGN)
for path in (folder(cluster, 0) / "blocks").glob("*.segment"):
    threading.Thread(target=delay_openings, args=[os.open(path, os.O_RDWR)], daemon=True).start()
for job in range(60):  # for a while after a stall of the machine, the node leaves its scans to others
    time.sleep(1)
    began = time.time()
    code, _ = cluster.job(analyst, f"job{job}", COUNT + " WHERE age > 20", FIRST, LAST, wait=60, rho=1)
    if (took := time.time() - began) >= 3:
        break
verdict(code == 200 and took < 3, f"{code} after {took:.0f} s; the status: {problems(cluster) or 'healthy'}")
