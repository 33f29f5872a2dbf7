"""The mean number of enrolments by starting year. The job's range ends in 2026, so no span that it reads
starts later, yet the outer mean counts every year up to the column's max. Any condition on the start, even
one that every row passes, mends it.

The control adds such a condition.
"""

import lab
from loads_steps import DATE, ask, csv, days, declare, spans

c = lab.Cluster(nodes=1, replicas=1)
table = spans()
table["columns"]["start_date"] = {**DATE, "min": "2024-01-01"}
declare(c, {"enrolment": table})
rows = [(p, f"{2024 + p % 3}-02-01", None) for p in range(1, 3001)]
c.cli("load", "health", csv("patient_id,start_date,end_date", rows), *days("2024-01-01", "2026-12-31"))
where = "WHERE start_date >= '2024-01-02'" if lab.CONTROL else ""
by_year = f"SELECT EXTRACT(year FROM start_date), COUNT(*) AS n FROM enrolment {where} GROUP BY 1"
sql = f"SELECT AVG(n), COUNT(*) FROM ({by_year}) t"
job = ask(c, sql, "2024-01-01", "2026-12-31")
if "rows" not in job:
    lab.verdict(True, f"refused: {job['reason']}")
mean, years = job["rows"][0]
lab.verdict(
    abs(mean - 1000) < 5,
    f"PostgreSQL says 1000 over 3 years; got {mean} within {job['intervals'][0][0]} over {years}",
)
