# known: slow
"""One analyst's advance takes the others' equal shares, though nobody is new.

Promise: under `fair`, a job runs at once while its analyst has asked none of its days for more than a share,
unless newcomers have replaced over a sixth of the analysts (S1; docs/scheduler.md: "Modest jobs never wait").

Trigger: plain use, with the default policy. Of ten analysts, one asks for 24% of a fresh day's cap. Each of
the others then asks once for a little less than a share. In the control the first asks for a share too.

Cause: terms.room (internal/budget/advance.go) lends up to a quarter of the cap by the level, with no regard
for the shares that are still unclaimed, which add up to the whole cap.
"""

from budget_steps import blocks, create, day, load
from lab import CONTROL, Cluster, verdict

SQL = "SELECT COUNT(*) FROM visits"

cluster = Cluster()
others = [cluster.user(f"analyst{n}") for n in range(9)]
create(cluster, columns={"sex": {"type": "category", "values": ["F", "M"]}})
load(cluster, "patient_id,visit_date,sex", [(n + 1, day(0), "F") for n in range(50)], day(0), day(0))
cap = blocks(cluster, day(0), day(0))[0]["cap"]
share = cluster.http("GET", f"/v1/datasets/visits/budget?from={day(0)}&to={day(0)}", others[0])[1][
    "equal_share"
]
modest = round(0.99 * share, 9)

first = cluster.decided_job(
    cluster.admin, "large", SQL, day(0), day(0), wait=2, rho=modest if CONTROL else round(0.24 * cap, 9)
)
replies = [cluster.decided_job(token, "first", SQL, day(0), day(0), rho=modest) for token in others]
failed = [reply["reason"]["code"] for code, reply in replies if code != 200]
verdict(
    not failed,
    f"the first job is {first[1]['state']}; of nine first jobs within a share, "
    f"{len(failed)} get {set(failed) or 'no refusal'}",
)
