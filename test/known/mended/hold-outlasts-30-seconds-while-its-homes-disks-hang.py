"""With a vault, a hold on a sound shard stayed for as long as most of its home's disks hung.

Six nodes hold two shards. The disks of shard 0's two followers hang (fsfreeze, as on a stalled SAN), and a
job over both shards is sent. Shard 1 logs its hold. Shard 0 can't commit, but its followers still answer
heartbeats, so its leader stays. The hold must end all the same. With --all, all three disks hang.

The control also cuts those followers off, so that the leader steps down. It needs root and loop devices.
"""

# known: large

import hashlib
import json
import subprocess
import sys
import threading
import time

import record_site
from lab import BIN, CONTROL, PORT, TMP, verdict
from steps import COUNT, DAY_OF_SHARD_0, DAY_OF_SHARD_1, members, until

BOTH = (DAY_OF_SHARD_1, DAY_OF_SHARD_0)
SCHEMA = {
    "name": "visits",
    "cap": {"rho": 1},
    "unlock": "immediate",
    "columns": {"age": {"type": "integer", "min": 0, "max": 110}},
    "unit": {"column": "patient_id", "rows_per_day": 1, "protect": "day"},
    "day": {"column": "visit_date", "zone": "UTC"},
}
record_site.private_mounts()
site = record_site.Site(
    BIN, TMP / "site", PORT, nodes=6, shards=2, replicas=3, stores=1, power=True, minio=False
)
frozen = []


def job(name, days, rho, node):
    binds = hashlib.sha256("\n".join([*days, COUNT]).encode()).hexdigest()[:16]
    body = {"sql": COUNT, "from": days[0], "to": days[1], "rho": rho, "reuse": False}
    return site.call("PUT", f"/v1/jobs/{name}-binds-{binds}?wait=3", ann, body, node, timeout=20)


def held():
    path = f"/v1/datasets/visits/budget?from={BOTH[0]}&to={BOTH[0]}"
    reply = until(lambda: (got := site.call("GET", path, node=other[0]))[0] == 200 and got[1])
    return json.loads(reply)["blocks"][0]["held"]


try:
    site.found()
    site.must("dataset", "create", site.write("visits.yaml", json.dumps(SCHEMA)))
    rows = site.write("visits.csv", f"patient_id,visit_date,age\n1,{BOTH[0]},30\n2,{BOTH[1]},40\n")
    site.must("load", "visits", rows, "--from", BOTH[0], "--to", BOTH[1])
    ann = site.user("ann")
    assert not site.await_health()
    home, other = (members(shard) for shard in site.status["shards"])
    assert not set(home) & set(other)
    assert until(lambda: job("warm", BOTH, 0.1, home[0])[0] == 200)
    assert until(lambda: not held())
    for node in home if "--all" in sys.argv else home[1:]:
        frozen.append(node)
        subprocess.run(["fsfreeze", "--freeze", site.machine(node)], check=True)
    threading.Thread(target=job, args=("wide", BOTH, 0.6, other[0]), daemon=True).start()
    assert until(held, 10), "the home did not ask for the hold"
    began = time.time()
    if CONTROL:
        site.links.set(site.between(home[1:]), record_site.HELD)
    until(lambda: not held(), 75)
    left, seconds = held(), time.time() - began
    narrow = job("narrow", (BOTH[0], BOTH[0]), 0.5, other[0])
finally:
    for node in frozen:
        subprocess.run(["fsfreeze", "--unfreeze", site.machine(node)])
    site.close()
verdict(
    not left and seconds < 30,
    f"rho {left} is held on the sound shard after {seconds:.0f} s, and a job on that shard alone gets"
    f" {narrow[0]} {json.loads(narrow[1]).get('reason', '')}",
)
