"""Spans that end on 9999-12-31 show their column's max in a key, a percentile and MAX, as if they ended then.

Cause: such an end is stored as max, and only tests and sums of it are refused
(journal/bugs/sum-of-lengths-sees-max.md).

In the control the spans do end on max.
"""

from defaults_steps import ask, csv, days, declare, events, load, spans
from lab import CONTROL, Cluster, verdict

YEAR = "2026-01-01", "2026-12-31"
END = "2039-12-31" if CONTROL else "9999-12-31"
c = Cluster(nodes=1, replicas=1)
declare(c, {"visits": events(), "enrolment": spans(rows_per_year=1)})
rows = [(patient + 1, YEAR[0], END) for patient in range(2000)]
load(c, "enrolment", csv("patient_id,start_date,end_date", rows), *days(*YEAR))


def shown(sql):
    reply = ask(c, sql, *YEAR, rho=10000)
    return "refused" if reply["state"] == "refused" and not CONTROL else reply["rows"][0][0]


ends = [
    shown("SELECT end_date, COUNT(*) FROM enrolment GROUP BY 1 HAVING COUNT(*) > 1000"),
    shown("SELECT PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY end_date) FROM enrolment"),
    shown("SELECT MAX(end_date) FROM enrolment"),
]
right = all(end.startswith((END[:4], "refused")) for end in ends)  # a percentile may be some days off
verdict(right, f"every span ends on {END}; the key, the median and MAX are {ends}")
