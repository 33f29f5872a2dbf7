"""The security log keeps a refused query that names a patient, also once that patient's erasure is complete.

Promise: no copy is left of an erased patient's data. In the control the query names somebody else.

Cause: the log has SQL as it was typed, and an erasure does not rewrite it.
"""

from lab import CONTROL, Cluster, verdict, write
from steps import DAY, visits

c = Cluster(nodes=1, replicas=1)
visits(c)
asked = "SELECT * FROM visits WHERE patient_id = " + ("2" if CONTROL else "7654321")
assert (
    c.http("PUT", "/v1/jobs/look", c.user("eve"), {"sql": asked, "from": DAY, "to": DAY, "rho": 1})[0] == 400
)
c.cli("erase", "visits", "--patients", write("erased.csv", "patient_id\n7654321\n"))
c.cli("erase", "visits", "--status", "--wait")
events = [
    line for line in c.cli("audit", "log", "--kind", "refusal").stdout.splitlines() if "= 7654321" in line
]
verdict(not events, f"{len(events)} events have the erased patient's ID")
