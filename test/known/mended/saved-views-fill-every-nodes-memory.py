"""A few analysts who each stay within the stated limits on views (2,000 views, 64 KiB each, 64 MiB in all)
fill the memory of every node. Nodes of 1 GiB die at about 300 MiB of definitions, which five analysts may
save, and again at every start, so the cluster stays down. No save is refused, and sizing.md names no memory
for views. That breaks promise 5, and the rule that a node keeps within `memory_mib`.

Cause: `SavedViews.save` in internal/catalog/savedviews.go bounds only each owner's definitions, and nothing
bounds their sum. Every node keeps every current definition in memory, where it takes about three times its
length.

The control saves as many views, of 100 bytes each.
"""

# known: large

import time
from concurrent.futures import ThreadPoolExecutor

from lab import CONTROL, verdict
from limits_site import MemoryCap, Site, call, mib, remark

MEMORY, ANALYSTS, VIEWS, SECONDS = 1024, 12, 1000, 200
site = Site(memory_mib=MEMORY)
site.small_visits()
tokens = [site.user(f"analyst{n}") for n in range(ANALYSTS)]
cap, end, codes = MemoryCap(site, MEMORY), time.time() + SECONDS, remark(60 if CONTROL else 65000)


def save(number: int) -> int:
    if cap.killed or time.time() > end:
        return 0
    sql = f"CREATE VIEW v{number} AS SELECT * {codes} FROM visits"
    return call(
        site,
        "PUT",
        f"/v1/jobs/view{number}?wait=10",
        tokens[number % ANALYSTS],
        {"sql": sql},
        number // ANALYSTS % 3,
    )[0]


with ThreadPoolExecutor(12) as pool:
    accepted = list(pool.map(save, range(ANALYSTS * VIEWS))).count(200)
if not cap.killed:
    status, _ = site.decided_job(
        tokens[0], "count", "SELECT COUNT(*) FROM visits", "2026-12-01", "2026-12-07", rho=1
    )
    verdict(
        status == 200, f"{accepted} views were saved, no node passed {cap.peak} MiB, and a job got {status}"
    )
first = sorted(set(cap.killed))
site.stop()
time.sleep(1)
cap.killed.clear()
for node in range(3):
    site.start(node)
time.sleep(20)
verdict(
    False,
    f"after {accepted} views with {accepted * len(codes) >> 20} MiB in all, nodes {first} passed "
    f"their {MEMORY} MiB. With no load, 20 s after "
    f"a restart of all, nodes {sorted(set(cap.killed))} had passed it again, and the three held "
    f"{[mib(site, n) for n in range(3)]} MiB",
)
