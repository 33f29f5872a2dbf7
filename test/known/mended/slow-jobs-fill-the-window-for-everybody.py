"""Thirty analysts each send one slow cohort job with 2 KB of SQL to a node of two cores. Anybody else's
plain count, which needs 10 ms and a time slice, then gets 429 `overloaded`, with a message that blames
their own requests, until the slow jobs begin to end. They share the cores, so even the first of them takes
long. This breaks "there is always room for a newcomer", and promise 5 once it lasts.

Cause: a job keeps its places in the window (`Controller.Window` in internal/admission/turn.go: one, and
another for each 512 bytes of SQL) until its scan ends, however long that is. No places are kept for short
jobs, and `Loans.Lend` in lend.go lets users with one job each fill even the last.

The control sends the same slow jobs, all from one analyst, who can't have over half of the window.
"""

# known: large

import threading
import time

from lab import CONTROL, verdict
from limits_site import Site, call, load_health, remark

ANALYSTS = 30
site = Site(nodes=1, replicas=1, memory_mib=4096, cores=2)
load_health(site, 20000)
bob = site.user("bob")


def job(token: str, name: str, sql: str, wait: int) -> tuple[int, object, float]:
    body, began = (
        {"sql": sql, "from": "2024-01-01", "to": "2026-12-31", "rho": 0.01, "reuse": False},
        time.time(),
    )
    status, reply = call(site, "PUT", f"/v1/jobs/{name}?wait={wait}", token, body, timeout=wait + 30)
    return status, (reply or {}).get("reason", {}).get("code"), time.time() - began


small = "SELECT COUNT(*) FROM visits"
alone = job(bob, "alone", small, 60)
assert alone[0] == 200, alone
others, tokens = [], [site.user(f"analyst{n}") for n in range(1 if CONTROL else ANALYSTS)]
for n in range(ANALYSTS):
    slow = (
        f"SELECT COUNT(DISTINCT patient_id) {remark(1600)} FROM visits JOIN generate_series(1, 5000) "
        f"g(n) ON (age * n + cost::int) % 97 = {n}"
    )
    threading.Thread(
        target=lambda n=n, slow=slow: others.append(job(tokens[n % len(tokens)], f"slow{n}", slow, 600)),
        daemon=True,
    ).start()
time.sleep(8)
status, code, took = job(bob, "beside", small, 30)
verdict(
    status == 200 and took < 15,
    f"beside {ANALYSTS} slow jobs of {len(tokens)} analysts, of which {len(others)} had ended, "
    f"a count that takes {alone[2]:.2f} s alone got {status} {code or ''} after {took:.1f} s",
)
