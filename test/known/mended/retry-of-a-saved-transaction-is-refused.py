"""A request saves a view that reads another, and in `then` replaces that other one by a definition with
fewer columns. Its retry, as after a lost reply, must succeed, though its first statement now makes no sense.

The control keeps the column.
"""

import lab
from clients_pg import SEX, declare

cluster = lab.Cluster(nodes=1, replicas=1)
declare(cluster, "clinic", {"visits": {"sex": SEX}})
token = cluster.user("ada")
assert cluster.http("PUT", "/v1/jobs/a", token, {"sql": "CREATE VIEW base AS SELECT * FROM visits"})[0] == 200
then = f"CREATE OR REPLACE VIEW base AS SELECT day{', sex' * lab.CONTROL} FROM visits"
first, again = (
    cluster.http(
        "PUT", "/v1/jobs/b", token, {"sql": "CREATE VIEW top AS SELECT sex FROM base", "then": [then]}
    )
    for _ in range(2)
)
assert first[0] == 200, first
lab.verdict(again[0] == 200, f"the retry gets {again}")
