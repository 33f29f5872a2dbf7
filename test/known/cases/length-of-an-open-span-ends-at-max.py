"""As a key or in a percentile, the length of a span that ends on 9999-12-31 runs only to its column's max.

Cause: such an end is stored as max (journal/bugs/open-end-shows-as-max.md).

In the control the spans do end on max.
"""

from datetime import date

from defaults_steps import ask, csv, days, declare, events, load, spans
from lab import CONTROL, Cluster, verdict

YEAR = "2026-01-01", "2026-12-31"
END = "2039-12-31" if CONTROL else "9999-12-31"
c = Cluster(nodes=1, replicas=1)
declare(c, {"visits": events(), "enrolment": spans(rows_per_year=1)})
rows = [(patient + 1, YEAR[0], END) for patient in range(2000)]
load(c, "enrolment", csv("patient_id,start_date,end_date", rows), *days(*YEAR))

SQL = "SELECT (end_date - start_date) / 365, COUNT(*) FROM enrolment GROUP BY 1 HAVING COUNT(*) > 1000"
shown = ask(c, SQL, *YEAR, rho=10000)["rows"][0][0]
years = (date.fromisoformat(END) - date.fromisoformat(YEAR[0])).days // 365
verdict(shown == years, f"every span lasts {years} years, and their key is {shown}")
