"""With reuse off, the same PostgreSQL query pays again after a load of a table that it does not read.

A query counts visits. The steward then loads labs for the same day, and the same query at the same cost
is charged a second time, for the same rows. This breaks the promise that the same query at the same cost
pays once, even where reuse is off, unless its data, schema or meaning has changed.

The control leaves out the load of labs.
"""

import lab
from clients_pg import DAY, SEX, connect, declare, load, must, paid

cluster = lab.Cluster()
declare(cluster, "clinic", {"visits": {"sex": SEX}, "labs": {"sex": SEX}})
cluster.cli("dataset", "policy", "clinic", "--reuse", "off")
load(cluster, "clinic", "visits", "day,sex", {f"{DAY},F": 100})
ada = cluster.user("ada")
session = connect(cluster, "ada", ada, options="-c ration.rho=0.01")
sql = f"SELECT COUNT(*) FROM visits WHERE day = '{DAY}'"
must(session, sql)
if not lab.CONTROL:
    load(cluster, "clinic", "labs", "day,sex", {f"{DAY},F": 10})
must(session, sql)
charges = [job["charged"] for job in paid(cluster, ada)]
lab.verdict(len(charges) == 1, f"one query of unchanged visits paid {charges}")
