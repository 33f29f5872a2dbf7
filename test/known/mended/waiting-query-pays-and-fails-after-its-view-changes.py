"""A waiting query pays in full and returns an error, if its view is dropped while it waits.

The query waits for budget on a PostgreSQL connection, and the view that it reads is dropped from
another. When the budget unlocks, the job is charged and answered, but the connection gets 42P01, "There
is no dataset", with no word of a charge or a job. Sending the query again can't fetch the answer, since
the view has gone. This breaks the promises that a job keeps its definitions even if the view is replaced
or dropped while it waits, and that a refusal of a query costs nothing.

The control leaves the view alone.
"""

import threading

import lab
from clients_pg import DAY, SEX, connect, declare, load, must, paid, run, until

cluster = lab.Cluster()
declare(cluster, "clinic", {"visits": {"sex": SEX}}, cap={"rho": 1000}, unlock="paced")
load(cluster, "clinic", "visits", "day,sex", {f"{DAY},F": 100, f"{DAY},M": 50})
ada = cluster.user("ada")
waiting = connect(cluster, "ada", ada, options=f"-c ration.rho=900 -c ration.from={DAY} -c ration.to={DAY}")
other = connect(cluster, "ada", ada)
must(other, "CREATE VIEW women AS SELECT * FROM visits WHERE sex = 'F'")

result = []
threading.Thread(
    target=lambda: result.append(run(waiting, "SELECT COUNT(*) FROM women")), daemon=True
).start()
assert until(
    lambda: [job for job in cluster.http("GET", "/v1/jobs", ada)[1]["jobs"] if job["state"] == "waiting"]
)
if not lab.CONTROL:
    must(other, "DROP VIEW women")
cluster.cli("dataset", "unlock", "clinic", "--from", DAY, "--to", DAY, "--fraction", 1)
assert until(lambda: result, 120)
charges = [job["charged"] for job in paid(cluster, ada)]
lab.verdict(result[0] == [(100,)] or not charges, f"the query paid {charges}, and got {result[0]!r}")
