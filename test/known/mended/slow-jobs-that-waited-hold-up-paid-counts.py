"""Several analysts each have one slow cohort job that waits for budget. Once budget is unlocked, four of
them take all of a node's places for jobs that have waited. Another analyst's plain count that had also
waited is then charged, and gets 503 `finishing` until nearly all of the slow ones have ended, though it
needs 10 ms. Beside 40 it waits three minutes, and nothing bounds that. This breaks "a job that fits runs
within 5 minutes", and "there is always room for a newcomer".

Cause: `executor.prepareCharged` in internal/server/pipeline/compute.go takes one of the `4 + cores/2`
places of `Controller.Background` (internal/admission/admission.go) for the job's whole scan, whatever its
length. Users with one place each fill those, and the rest are served in order of arrival. The earlier fix
covers only one analyst's slow jobs.

The control sends the same slow jobs, all from one analyst, who can't have over half of the places.
"""

# known: large

import os
import time

from lab import CONTROL, verdict
from limits_site import Site, call, load_health

ANALYSTS, PATIENCE = int(os.environ.get("ANALYSTS", "12")), int(os.environ.get("PATIENCE", "45"))
site = Site(nodes=1, replicas=1, memory_mib=4096, cores=2)
load_health(site, 20000, unlock="paced")
site.small_visits(unlock="paced")
for dataset in ("health", "visits"):
    site.cli("dataset", "policy", dataset, "--policy", "dpf-t", "--parameter", "10000")
bob, tokens = site.user("bob"), [site.user(f"analyst{n}") for n in range(1 if CONTROL else ANALYSTS)]


def queue(token: str, name: str, sql: str, first: str, last: str) -> None:
    status, reply = call(
        site,
        "PUT",
        f"/v1/jobs/{name}",
        token,
        {"sql": sql, "from": first, "to": last, "rho": 6000 // ANALYSTS, "daily": True},
    )
    assert status == 202, reply


for n in range(ANALYSTS):
    slow = (
        f"SELECT COUNT(DISTINCT patient_id) FROM health.visits JOIN generate_series(1, 5000) g(n) ON "
        f"(age * n + cost::int) % 97 = {n}"
    )
    queue(tokens[n % len(tokens)], f"slow{n}", slow, "2024-01-01", "2026-12-31")
queue(bob, "count", "SELECT COUNT(*) FROM visits.visits", "2026-12-01", "2026-12-07")
site.cli("dataset", "policy", "health", "--policy", "first-come")
time.sleep(8)
site.cli("dataset", "policy", "visits", "--policy", "first-come")
began = time.time()
status, reply = call(site, "GET", f"/v1/jobs/count?wait={PATIENCE}", bob, timeout=PATIENCE + 30)
took = time.time() - began
verdict(
    status == 200 and took < 20,
    f"beside {ANALYSTS} slow jobs of {len(tokens)} analysts, a count of one week got {status} "
    f"{(reply or {}).get('reason', {}).get('code', '')} {took:.1f} s after its budget was unlocked",
)
