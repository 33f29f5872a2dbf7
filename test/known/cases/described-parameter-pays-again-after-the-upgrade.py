# known: slow
# known: needs 0.4.0
"""A query with a described parameter, as asyncpg and pgx send all, pays again after the upgrade though its
answer was right.

Promise: the same query at the same cost pays once, so "after a lost connection, just send it again"
(docs/postgres.md, B13). journal/postgres-meaning.md, "Cost", excepts only parameters that were never
described, and times with a zone.

Trigger: the upgrade, which itself ends connections. The query has HAVING COUNT(*) > $1. So do `flag = $1`,
`COUNT(*) * $1`, `date_trunc('month', day) = $1`, `date_part(...) = $1` and `$1::timestamp`.

Cause: the parameter's type has changed (here from int4 to int8), and parameters.with (internal/server/pgwire)
writes the type into the text, from which the ID and the fingerprint for reuse follow.

In the control the parameter's type stays the same.
"""

import lab
from clients_lab import DAY, SEX, Postgres, declare, load, spent
from upgrade_site import PREVIOUS

SQL = f"SELECT sex, COUNT(*) FROM visits WHERE day = '{DAY}' " + (
    "AND age > $1 GROUP BY 1" if lab.CONTROL else "GROUP BY 1 HAVING COUNT(*) > $1"
)
cluster = lab.Cluster(nodes=1, replicas=1, binary=PREVIOUS)
ada = cluster.user("ada")
declare(cluster, "health", {"visits": {"sex": SEX, "age": {"type": "integer", "min": 0, "max": 100}}})
load(cluster, "health", "visits", "day,sex,age", {f"{DAY},F,40": 900})


def run():
    connection = Postgres(cluster, "ada", ada, options="-c ration.rho=1")
    connection.parse("s", SQL)
    connection.describe("s")
    connection.sync()
    connection.bind("s", ["10"])
    connection.execute()
    assert connection.sync()
    return connection.parameter_types


before = run()
cluster.kill(0)
cluster.binary = lab.BIN
cluster.start(0)
cluster.cli("status", "--wait", "2m")
after = run()
paid = spent(cluster, "health")
lab.verdict(
    paid == 1, f"one query at rho 1 has spent {paid}; its parameter's type was {before} and is {after}"
)
