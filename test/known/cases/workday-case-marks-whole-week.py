"""Eight whole weeks of workdays have the last marked as cut, if one CASE leaves out weekends and a holiday.

The control joins the two tests with AND.
"""

from lab import CONTROL, Cluster, verdict
from steps import visits

FIRST, LAST = "2026-01-05", "2026-03-01"  # Monday to Sunday
cluster = Cluster(nodes=1, replicas=1)
visits(cluster, FIRST, LAST)
weekend, holiday = "EXTRACT(dow FROM visit_date) IN (0, 6)", "visit_date = DATE '2026-02-16'"
where = f"CASE WHEN {weekend} THEN 'weekend' WHEN {holiday} THEN 'holiday' ELSE 'workday' END = 'workday'"
if CONTROL:
    where = f"NOT {weekend} AND NOT {holiday}"
sql = f"SELECT date_trunc('week', visit_date), COUNT(*) FROM visits WHERE {where} GROUP BY 1"
answer = cluster.job(cluster.admin, "j", sql, FIRST, LAST, rho=0.5)[1]
assert len(answer["rows"]) == 8
verdict(not answer.get("partial"), f"the rows that are marked as partial are {answer.get('partial')}")
