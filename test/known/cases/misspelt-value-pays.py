"""An aggregate whose only condition is a misspelt value is charged for pure noise.

Its quote and its answer have a note that names the value. The control makes the same slip in WHERE.
"""

from lab import CONTROL, Cluster, verdict, write
from steps import DAY

cluster = Cluster(nodes=1, replicas=1)
cluster.create("visits", {"kind": {"type": "category", "values": ["emergency", "inpatient"]}})
file = write("visits.csv", f"patient_id,visit_date,kind\n1,{DAY},emergency\n")
cluster.cli("load", "visits", file, "--from", DAY, "--to", DAY)
slip = "WHERE kind = 'Emergency'"
sql = f"SELECT COUNT(*) FROM visits {slip}" if CONTROL else f"SELECT COUNT(*) FILTER ({slip}) FROM visits"
status, reply = cluster.decided_job(cluster.admin, "j", sql, DAY, DAY, rho=1)
assert "Emergency" in str(reply), reply
verdict(not reply.get("charged"), f"the job gets {status}, and is charged {reply.get('charged')}")
