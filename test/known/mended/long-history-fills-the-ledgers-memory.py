"""A dataset has days from 1900 on, as an OMOP database of whole lives does, and here just two rows. 900
analysts each count its patients once. The scheduler's next hourly step then takes the node well past its
memory_mib of 1,024, and stops its shard for seconds. The memory stays in use on every replica, and is taken
again at each start, so a restart does not help. On three nodes of 4 GiB a century takes 2 GB of each. That
breaks "memory_mib: what the node may use", and the sizing page counts no memory for the ledger.

Cause: Book.recordAsk in internal/budget/unlock.go makes an account of over 500 bytes for each analyst on
each run of 28 days that they asked about, which is 1.5 million here. Nothing bounds them. It runs inside
Raft's apply, and the next savepoint encodes each one on the same loop.

The control's dataset has three years of days.
"""

# known: large

import json
import threading
import time

import history_kit
import lab

MEMORY, ANALYSTS = 1024, 900
FIRST, LAST = "2024-01-01" if lab.CONTROL else "1900-01-01", "2026-12-31"
cluster = history_kit.Cluster(nodes=1, settings={"memory_mib": MEMORY})
schema = {
    "name": "v",
    "cap": {"epsilon": 10, "delta": 1e-7},
    "unit": {"column": "patient_id", "rows_per_day": 1, "days_per_year": 104, "patient_share": 0.5},
    "day": {"column": "visit_date", "zone": "UTC"},
    "columns": {"age": {"type": "integer", "min": 0, "max": 110}},
}
cluster.cli("dataset", "create", lab.write("v.yaml", json.dumps(schema)))
rows = lab.write("v.csv", f"patient_id,visit_date,age\nP1,{FIRST},3\nP2,{LAST},4\n")
cluster.cli("load", "v", rows, "--from", FIRST, "--to", LAST)

urls, tokens = [cluster.nodes[0]["url"]], []
users = (
    ("POST", "/v1/users", cluster.admin, {"name": f"a{i}", "roles": ["analyst"]}) for i in range(ANALYSTS)
)
history_kit.send(
    urls, users, 4, keep=lambda request, status, reply, _: tokens.append(json.loads(reply)["token"])
)
job = {
    "sql": "SELECT COUNT(DISTINCT patient_id) FROM v",
    "from": FIRST,
    "to": LAST,
    "rho": "0.00001",
    "reuse": False,
}
statuses = history_kit.send(urls, (("PUT", "/v1/jobs/count?wait=30", token, job) for token in tokens), 4, 150)

waits, is_done = [], threading.Event()


def probe():
    while not is_done.wait(0.2):
        began = time.time()
        cluster.http("GET", "/v1/datasets/v/budget?from=2026-12-01&to=2026-12-01", timeout=60)
        waits.append(time.time() - began)


prober = threading.Thread(target=probe)
prober.start()
cluster.cli("dataset", "policy", "v", "--day-seconds", 240)  # so that the hour's step comes now
time.sleep(20)
is_done.set()
prober.join()
peak = cluster.memory(0, "VmHWM")
began = time.time()
cluster.restart(0)
again = cluster.memory(0, "VmHWM")
lab.verdict(
    0 < max(peak, again) <= MEMORY,
    f"after jobs with the statuses {dict(statuses)}, a node of {MEMORY} MB used {peak} MB, and a "
    f"balance waited {max(waits):.1f} s; "
    f"a restart took {time.time() - began:.0f} s and {again} MB",
)
