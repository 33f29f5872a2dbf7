"""A waiting count of patients keeps a slice that makes it four times as dear, and so never runs, though its
request fits.

While a project reserves the day, the job can't run with or without its slice, so it is queued with it. The
project ends. The same request is now quoted as running at once, with no slice, but the queued job goes on
waiting, and is refused for good if others spend more. docs/scheduler.md says "a job that would run without
[a slice] runs with it", and docs/slices.md that a job has none if it "would be refused or delayed by having
one". That breaks promise 5.

Cause: planner.dropSliceThatHinders (internal/server/pipeline/dearslice.go) decides once, on arrival, and
runsSooner keeps the dearer slice whenever both claims must wait for the same number of steps.

The control turns slices off, with `--reuse own`.
"""

from lab import CONTROL, Cluster, verdict
from waiting_site import ask, day, declare, fetch, load, reserve_first_day, until

cluster = Cluster()
ada, bob = cluster.user("ada"), cluster.user("bob")
facilities = [f"F{n}" for n in range(200)]
declare(
    cluster,
    {
        "name": "visits",
        "cap": {"rho": 10},
        "day": {"column": "visit_date"},
        "unit": {"column": "patient_id", "rows_per_day": 4, "days_per_year": 10},
        "columns": {"facility": {"type": "category", "values": facilities}},
    },
)
load(
    cluster,
    "visits",
    "patient_id,visit_date,facility",
    [(n + 1, day(0), facilities[n % 7]) for n in range(700)],
    day(0),
    day(0),
)
if CONTROL:
    cluster.cli("dataset", "policy", "visits", "--reuse", "own")
reserve_first_day(cluster, 0.98, "bob")

request = {
    "sql": "SELECT COUNT(DISTINCT patient_id) FROM visits WHERE facility = 'F1'",
    "from": day(0),
    "to": day(0),
    "error": 4,
}
first = ask(cluster, ada, "count", request["sql"], day(0), day(0), error=4, wait=0)
if first["state"] != "waiting":
    raise RuntimeError(first)
cluster.cli("project", "end", "study")
quote = cluster.http("POST", "/v1/quote", ada, request)[1]
if not quote["runs_now"]:
    raise RuntimeError(quote)
until(lambda: fetch(cluster, ada, "count")["state"] != "waiting", 20)
job = fetch(cluster, ada, "count")
verdict(
    job["state"] == "answered",
    f"the request is quoted to run now for {quote['cost']:.3f}, and its queued job is {job['state']}"
    + (f": {job['reason']['message']}" if "reason" in job else ""),
)
