"""While a few analysts each have one large cohort job, everybody else's small cohort jobs are charged and
then stand still, for as long as those take. A count of patients that takes 10 ms alone waits for minutes,
though its memory is free and the cores are shared in slices of 0.25 ms. The wait grows with the large jobs'
number and the data, and passes five minutes. That breaks "a job that fits runs within 5 minutes", and
"there is always room for a newcomer".

Cause: `Controller.TakeForScan` in internal/admission/turn.go takes a scan's memory from the pool
`Patients`, after the charge and with no deadline. Three or four large scans leave too little for another.
`Pool.grantAtOnce` and `nextToGrant` in internal/admission/pool.go then serve only the first of the line, so
a take of a few kB waits behind every large take whose user was served longer ago.

The control sends the same large jobs, all from one analyst, who can't have over half of the pool.
"""

# known: large

import os
import threading
import time

from lab import CONTROL, verdict
from limits_site import Site, call, load_omop

ANALYSTS, PATIENCE = int(os.environ.get("ANALYSTS", "16")), int(os.environ.get("PATIENCE", "45"))
site = Site(nodes=1, replicas=1, memory_mib=4096, cores=2)
load_omop(site, int(os.environ.get("PATIENTS", "20000")))
bob = site.user("bob")


def job(token: str, name: str, sql: str, wait: int) -> tuple[int, object, float]:
    body, began = (
        {"sql": sql, "from": "2022-01-01", "to": "2026-12-31", "rho": 0.01, "reuse": False},
        time.time(),
    )
    status, reply = call(site, "PUT", f"/v1/jobs/{name}?wait={wait}", token, body, timeout=wait + 30)
    return status, (reply or {}).get("reason", {}).get("code"), time.time() - began


def large(variant: int) -> str:
    changes = "+".join(
        f"LAG(value_as_number) OVER (PARTITION BY person_id ORDER BY value_as_number * {n + 2} + "
        f"(measurement_date - DATE '2024-01-01'))"
        for n in range(12)
    )
    return (
        f"SELECT COUNT(DISTINCT person_id) FROM (SELECT person_id, {changes} AS k FROM measurement) t "
        f"JOIN generate_series(1, 240) g(n) ON k * n = k + n + {variant}"
    )


small = "SELECT COUNT(DISTINCT person_id) FROM death"
alone = [job(bob, f"alone{n}", small, 120) for n in range(2)][-1]
assert alone[0] == 200, alone
others, tokens = [], [site.user(f"analyst{n}") for n in range(1 if CONTROL else ANALYSTS)]
for n in range(ANALYSTS):
    threading.Thread(
        target=lambda n=n: others.append(job(tokens[n % len(tokens)], f"large{n}", large(n), 600)),
        daemon=True,
    ).start()
time.sleep(8)
status, code, took = job(bob, "beside", small, PATIENCE)
verdict(
    status == 200 and took < 20,
    f"a job that takes {alone[2]:.2f} s alone got {status} {code or ''} after {took:.1f} s, beside "
    f"{ANALYSTS} large jobs of {len(tokens)} analysts, "
    f"of which {len(others)} had ended",
)
