"""A cost that was set in a failed transaction stays in force. PostgreSQL undoes it.

Trigger: an error after the SET, in a transaction that ends with COMMIT, or in a query of several statements.

In the control each failed transaction ends with ROLLBACK.
"""

import lab
from clients_lab import SEX, Postgres, Refused, declare

SET, WRONG = "SET ration.rho = 5", "SELECT COUNT(*) FROM no_such_table"
cluster = lab.Cluster(nodes=1, replicas=1)
ada = cluster.user("ada")
declare(cluster, "health", {"visits": {"sex": SEX}})


def cost_after(*queries):
    connection = Postgres(cluster, "ada", ada)
    connection.query("SET ration.rho = 1")
    for query in queries:
        try:
            connection.query(query)
        except Refused as refusal:
            if not refusal.state.startswith("42") or WRONG not in query:
                raise
        else:
            assert WRONG not in query
    return float(connection.query("SHOW ration.rho")[0][0])


if lab.CONTROL:
    costs = [cost_after("BEGIN", SET, WRONG, "ROLLBACK"), cost_after("BEGIN", f"{SET}; {WRONG}", "ROLLBACK")]
else:
    costs = [cost_after("BEGIN", SET, WRONG, "COMMIT"), cost_after(f"{SET}; {WRONG}")]
lab.verdict(
    costs == [1, 1], f"ration.rho was 1, and after a failed transaction and a failed query is {costs}"
)
