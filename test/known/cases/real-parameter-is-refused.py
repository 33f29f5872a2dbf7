"""A parameter of the type real is refused, though the manual allows numbers.

Cause: the planner has no such type (journal/bugs/more-sound-parameters-were-refused.md).

The control sends a double.
"""

import lab
from clients_lab import DAY, Postgres, Refused, declare, load

REAL, DOUBLE = 700, 701
cluster = lab.Cluster(nodes=1, replicas=1)
declare(cluster, "health", {"visits": {"age": {"type": "integer", "min": 0, "max": 100}}})
load(cluster, "health", "visits", "day,age", {f"{DAY},40": 300})
connection = Postgres(cluster, "admin", cluster.admin, options="-c ration.rho=1")
SQL = f"SELECT COUNT(*) FROM visits WHERE day = '{DAY}' AND age > $1"
connection.parse("", SQL, [DOUBLE if lab.CONTROL else REAL])
connection.bind("", ["17.5"])
connection.execute()
try:
    lab.verdict(True, str(connection.sync()))
except Refused as refusal:
    lab.verdict(False, str(refusal))
