"""In Santiago, 6 September 2026 starts at 01:00. PostgreSQL keeps that hour on adding a day, unlike Ration.

Cause: the planner's only instants are the starts of days (internal/server/pgwire/zone.go).

The control's zone has the same offset on 7 September, and skips no midnight that year.
"""

import lab
from clients_lab import SEX, Postgres, Refused, declare, load

DAY = "2026-09-06"
SQL = (
    f"SELECT COUNT(*) FROM visits WHERE day = '{DAY}' "
    "AND date_trunc('day', day) + interval '1 day' = '2026-09-07 00:00:00-03'"
)
ZONE, WANTED = ("America/Sao_Paulo", 10) if lab.CONTROL else ("America/Santiago", 0)
cluster = lab.Cluster(nodes=1, replicas=1)
ada = cluster.user("ada")
declare(cluster, "health", {"visits": {"sex": SEX}})
load(cluster, "health", "visits", "day,sex", {f"{DAY},F": 10}, DAY, DAY)
connection = Postgres(cluster, "ada", ada)
connection.query(f"SET timezone = '{ZONE}'; SET ration.rho = 2000")
try:
    count = int(connection.query(SQL)[0][0])
except Refused as refusal:
    if refusal.state != "0A000" or lab.CONTROL:
        raise
    lab.verdict(True, f"it is refused: {refusal}")
lab.verdict(count == WANTED, f"in {ZONE} the count is {count}, and should be {WANTED}")
