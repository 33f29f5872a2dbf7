"""AGE since a stored date differs from PostgreSQL's, if the session's zone skips that day's midnight.

In Cairo, 2026-04-24 starts at 01:00, so PostgreSQL finds an hour less than a year until 2027-04-24.

The control is in UTC, where it is a year.
"""

import lab
from clients_lab import SEX, Postgres, declare, load

DAY = "2026-04-24"
cluster = lab.Cluster(nodes=1, replicas=1)
declare(cluster, "health", {"visits": {"sex": SEX}})
load(cluster, "health", "visits", "day,sex", {f"{DAY},F": 200}, DAY, DAY)
options = f"-c ration.rho=500 -c ration.from={DAY} -c ration.to={DAY}"
zone = "UTC" if lab.CONTROL else "Africa/Cairo"
connection = Postgres(cluster, "admin", cluster.admin, options=options, timezone=zone)
SQL = "SELECT EXTRACT(year FROM AGE(DATE '2027-04-24', day)), COUNT(*) FROM visits GROUP BY 1"
years = connection.query(SQL)[0][0]
lab.verdict(years == ("1" if lab.CONTROL else "0"), f"in {zone} the age is {years}")
