#!/usr/bin/env python3
"""While one shard's disks are slow, granted wide jobs keep another's job on a sound shard waiting.

Eve has 16,000 jobs waiting over both shards on each of four datasets, and Ann one on the sound shard alone.
Each sync of the other shard then takes 0.8 s, by strace, and their days are unlocked. The job was seen to
wait for over five minutes; this stops at one. The control leaves the disks alone.
"""

# known: slow
# known: racy
import time
from concurrent.futures import ThreadPoolExecutor

from lab import CONTROL, Cluster, spawn, verdict, write
from steps import healthy, members

FIRST, LAST, OWN = "2026-01-14", "2026-01-15", "2026-01-20"  # on shards 0, 1 and 1
c = Cluster(nodes=6, shards=2)
ann, eve = c.user("ann"), c.user("eve")
slow, home = (members(shard) for shard in healthy(c)["shards"])
names = ["d0", "d1", "d2", "d3"]


def send(dataset: str, job: str, rho: float, **more: object) -> int:
    sql = f"SELECT COUNT(*) FROM {dataset}"
    return c.job(eve, f"{dataset}-{job}", sql, FIRST, LAST, home[0], wait=0, rho=rho, **more)[0]


def ask(wait: int) -> int:
    return c.job(ann, "a", "SELECT COUNT(*) FROM d0", OWN, OWN, home[0], wait=wait, rho=0.6)[0]


for name in names:
    c.create(name, {}, cap={"rho": 1}, unlock="paced")
    c.cli(
        "load", name, write("rows.csv", f"patient_id,visit_date\n1,{FIRST}\n"), "--from", FIRST, "--to", OWN
    )
    for rho in 0.2, 0.01, 0.001, 0.0001, 0.00003:
        while send(name, str(time.time()), rho, patience=1) == 200:
            pass
with ThreadPoolExecutor(32) as pool:
    list(pool.map(lambda n: send(names[n % 4], str(n), 0.00004), range(64000)))
assert ask(0) == 202
syncs = "fsync,fdatasync"
for node in [] if CONTROL else slow:
    delay = ["-e", f"trace={syncs}", "-e", f"inject={syncs}:delay_enter=800000"]
    spawn(["strace", "-f", "-qq", "-o", "/dev/null", *delay, "-p", c.nodes[node]["pid"]])
time.sleep(3)
for name in names:
    c.cli("dataset", "unlock", name, "--from", FIRST, "--to", LAST, "--fraction", "1")
time.sleep(10)
c.cli("dataset", "unlock", "d0", "--from", OWN, "--to", OWN, "--fraction", "1")
start = time.time()
while (status := ask(10)) != 200 and time.time() - start < 60:
    pass
verdict(status == 200, f"the job got {status} after {time.time() - start:.0f} s")
