"""The list of jobs goes on saying that a job waits for a project's reserve, long after that project has
ended.

The job now waits only for budget to unlock, which a steward could grant at once. But `ration jobs` and `GET
/v1/jobs` say "Projects have reserved the budget ... It can run only if a project ends", for as long as
nobody asks for that one job. Promise 5 says that a job that waits is told why.

Cause: leader.needsReview (internal/ledger/leader/review.go) looks again at a job whose reason is a shard or
data out of reach, but not at one whose verdict is Reserved, AwaitsVault or a hold. Service.summary
(internal/server/pipeline/outcome.go) shows the old verdict.

The control creates the job after the project has ended.
"""

# known: slow

from lab import CONTROL, Cluster, verdict
from waiting_site import ask, day, load, reserve_first_day, until

cluster = Cluster()
ada = cluster.user("ada")
cluster.create("visits", {"age": {"type": "integer", "min": 0, "max": 110}}, cap={"rho": 1}, unlock="paced")
load(
    cluster, "visits", "patient_id,visit_date,age", [(n + 1, day(0), 30) for n in range(100)], day(0), day(0)
)
reserve_first_day(cluster, 0.7, "admin")
if CONTROL:
    cluster.cli("project", "end", "study")
if (job := ask(cluster, ada, "count", "SELECT COUNT(*) FROM visits", day(0), day(0), rho=0.5, wait=0))[
    "state"
] != "waiting":
    raise RuntimeError(job)
if not CONTROL:
    cluster.cli("project", "end", "study")


def listed():
    return cluster.http("GET", "/v1/jobs", ada)[1]["jobs"][0]["reason"]["code"]


until(lambda: listed() != "budget_reserved", 65)
verdict(listed() != "budget_reserved", f"with no project left, the list gives the reason {listed()}")
