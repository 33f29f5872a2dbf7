"""Two of a patient's spans overlap against overlap: false, and a join counts the visit in both once.

PostgreSQL counts it twice. The load reports the overlap, and the answer has a note.

Cause: a stop would show analysts one patient's rows. The control's table doesn't have the setting.
"""

from defaults_steps import DAY, count, csv, days, declare, events, load, spans
from lab import CONTROL, Cluster, verdict

c = Cluster(nodes=1, replicas=1)
enrolment = spans()
enrolment["span"]["overlap"] = CONTROL
declare(c, {"visits": events(), "enrolment": enrolment})
year = days("2026-01-01", DAY)
rows = [(1, "2026-01-01", "2026-06-30"), (1, "2026-02-01", "2026-12-31")]
load(c, "enrolment", csv("patient_id,start_date,end_date", rows), *year)
load(c, "visits", csv("patient_id,visit_date", [(1, DAY)]), *year)
matches = (
    "SELECT patient_id, COUNT(*) n FROM visits JOIN enrolment USING (patient_id) "
    "WHERE visit_date BETWEEN start_date AND end_date GROUP BY 1"
)
twice = count(c, f"SELECT COUNT(*) FROM ({matches}) t WHERE n = 2", "2026-01-01", DAY)
verdict(twice == 1, f"{twice} patients have a visit in two spans, of 1")
