"""A shared table that is declared with --days N before the first load is never bought for some later days.

Promise: every day that is loaded after the history buys a declared shared table.

Trigger: the steward declares with --days 1, loads the history, and the next load brings a week. The control
declares after the history is in.

Cause: an order on an empty dataset has no first day, so budget.Order.Covers takes Days for a window that
follows the newest day.
"""

from budget_steps import create, day, load, shared_days
from lab import CONTROL, Cluster, verdict
from steps import until


def load_days(first, last):
    rows = [(100 * d + n + 1, day(d), "F") for d in range(first, last + 1) for n in range(50)]
    load(cluster, "patient_id,visit_date,sex", rows, day(first), day(last))


def declare():
    cluster.cli("dataset", "shared-tables", "visits", "--declare", "count by sex", "--rho", 0.01, "--days", 1)


cluster = Cluster()
create(cluster, columns={"sex": {"type": "category", "values": ["F", "M"]}})
if not CONTROL:
    declare()
load_days(0, 29)
ann = cluster.user("ann")
if CONTROL:
    declare()
assert until(lambda: shared_days(cluster).get("count by sex"))
load_days(30, 36)
until(lambda: shared_days(cluster).get("count by sex") == 8, 20)

code, reply = cluster.decided_job(
    ann, "week", "SELECT sex, COUNT(*) FROM visits GROUP BY 1", day(30), day(36), error=100, reuse=True
)
bought = shared_days(cluster)["count by sex"] - 1
verdict(
    bought == 7,
    f"{bought} of the 7 later days bought it, and a job on them paid {reply.get('charged')}",
)
