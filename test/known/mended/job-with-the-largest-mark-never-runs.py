"""An HTTP job with `?mark=4294967295` that has waited never runs by itself, and is told of a PostgreSQL
connection.

The OpenAPI document allows any mark "from 1 to 4294967295". With the last of those, a queued job that has
come to fit stays queued with the reason `no_connection`, unless somebody happens to be polling it with
`wait`. That breaks promise 5, and its reason is false.

Cause: call.mark (internal/server/httpapi/jobs.go) accepts ledger.ConnectionMark, by which leader.retry
(internal/ledger/leader/check.go) knows a PostgreSQL connection's job.

The control's mark is one less.
"""

from lab import CONTROL, Cluster, verdict
from waiting_site import day, fetch, load, until

cluster = Cluster()
ada = cluster.user("ada")
cluster.create("visits", {"age": {"type": "integer", "min": 0, "max": 110}}, cap={"rho": 1}, unlock="paced")
load(
    cluster, "visits", "patient_id,visit_date,age", [(n + 1, day(0), 30) for n in range(100)], day(0), day(0)
)
request = {"sql": "SELECT COUNT(*) FROM visits", "from": day(0), "to": day(0), "rho": 0.5}
status, job = cluster.http("PUT", f"/v1/jobs/count?mark={4294967295 - CONTROL}", ada, request)
if status == 400:
    verdict(True, "the mark is refused")
if status != 202:
    raise RuntimeError(job)
cluster.cli("dataset", "unlock", "visits", "--from", day(0), "--to", day(0), "--fraction", 1)
until(lambda: fetch(cluster, ada, "count")["state"] != "waiting", 20)
job = fetch(cluster, ada, "count")
verdict(
    job["state"] == "answered",
    f"after the whole cap is unlocked, the job is {job['state']} {job.get('reason', '')}",
)
