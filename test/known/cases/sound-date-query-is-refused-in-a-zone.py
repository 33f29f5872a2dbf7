"""Sound date queries are refused in some zones of a PostgreSQL session. Release 0.4.0 answered them.

Cause: the check for skipped midnights goes by a column's declared range, and needs a zone's exact name
(journal/bugs/made-date-counts-as-any-day.md).

The control casts the column to a timestamp, and spells the zone as its database does.
"""

import lab
from clients_lab import DAY, Postgres, Refused, declare, load

cluster = lab.Cluster(nodes=1, replicas=1)
declare(cluster, "health", {"visits": {"born": {"type": "date", "min": "1900-01-01", "max": "2026-12-31"}}})
load(cluster, "health", "visits", "day,born", {f"{DAY},1980-05-05": 200})
options = f"-c ration.rho=500 -c ration.from={DAY} -c ration.to={DAY}"


def refusal(zone, column):
    connection = Postgres(cluster, "admin", cluster.admin, options=options, timezone=zone)
    sql = f"SELECT COUNT(*) FROM visits WHERE date_trunc('month', {column}) + INTERVAL '65 years' > day"
    try:
        connection.query(sql)
    except Refused as refused:
        return refused.state
    return None


seen = [
    refusal("Asia/Kolkata", "born::timestamp" if lab.CONTROL else "born"),
    refusal("America/New_York" if lab.CONTROL else "america/new_york", "born"),
]
lab.verdict(not any(seen), f"the refusals are {seen}")
