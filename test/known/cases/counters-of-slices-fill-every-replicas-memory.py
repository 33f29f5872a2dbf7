# known: large
"""Answered jobs with lists of codes each leave tens of kilobytes in every replica's memory for good, until no
replica can start.

Promises (O4, T6, docs/sizing.md, docs/architecture.md "On disk"): a shard bounds the memory of its counters
and keeps a few bytes a job, a node's memory follows the columns that jobs read, and a node stops by itself
only for the listed reasons.

Trigger: 60 analysts send 30,000 counts, which is one day of the brief's traffic. Each names 64 of 74,000
codes, over its own range of three years' days. None waits. To save time the node has 4 GiB meanwhile. It is
then started with memory_mib: 640, and the case kills it above that, as its machine would. In the control each
job names one code. JOBS and MEMORY_MIB give other sizes: 55,000 jobs keep a node of 1,024 MiB from starting.

Cause: mostGrowth in internal/budget/growth.go allows 262,144 steps in each run of 28 days of each dataset,
whatever the node's memory. A step takes about 220 bytes in slicing.Counters, with its two tallies and each
ancestor's `largest`. So three years may take 2.3 GB, and ten years 7.5. All of it is loaded at each start,
and only loading the days again folds it.
"""

import collections
import datetime
import os
import random
from concurrent.futures import ThreadPoolExecutor

from lab import CONTROL, verdict
from steps import COUNT, until
from stress_kit import FIRST_DAY, LAST_DAY, MemoryCap, Site, count_codes, mib, three_years_of_codes

JOBS, MEMORY_MIB = int(os.environ.get("JOBS", 30_000)), int(os.environ.get("MEMORY_MIB", 640))
os.environ["GOMAXPROCS"] = "3"
cluster = Site(nodes=1, replicas=1, memory_mib=4096)
three_years_of_codes(cluster)
analysts = [
    cluster.http("POST", "/v1/users?wait=20", body={"name": f"a{n}", "roles": ["analyst"]})[1]["token"]
    for n in range(60)
]


def send(number: int) -> int:
    draw = random.Random(-number).randrange
    last = draw(1090)
    first, last = (FIRST_DAY + datetime.timedelta(days) for days in (draw(last + 1), last))
    return count_codes(cluster, analysts[number % 60], number, 1 if CONTROL else 64, first, last, 0.00001)


with ThreadPoolExecutor(12) as pool:
    print(
        "jobs:",
        dict(collections.Counter(pool.map(send, range(JOBS)))),
        f"and the node has {mib(cluster, 0)} MiB",
    )
cluster.kill(0)
config = cluster.dir / "config" / "node1" / "node.yaml"
config.write_text(config.read_text().replace("\nmemory_mib: 4096", f"\nmemory_mib: {MEMORY_MIB}"))
cap, day = MemoryCap(cluster, MEMORY_MIB), str(LAST_DAY)
for start in range(2):
    cluster.start(0)
    served = until(
        lambda start=start: (
            len(cap.killed) > start
            or cluster.job(analysts[0], "count", COUNT, day, day, wait=3, rho=0.00001)[0] == 200
        ),
        90,
    )
    if len(cap.killed) == start:
        break
verdict(
    served and not cap.killed,
    f"after {JOBS} jobs on two rows, the node peaked at {cap.peak} of its {MEMORY_MIB} MiB while it started, "
    f"and was killed "
    f"at {len(cap.killed)} of {start + 1} starts" + ("" if served else ", and served nothing within 90 s"),
)
