"""Release 0.6.0 counted the visits of two hospitals by their key, which a new job may no longer do.
A retry of the paid job must still get its bytes, and so must the same query in psql.

The control has one hospital.
"""

# known: needs 0.6.0
# known: slow

import json
import time

import lab
from clients_lab import Postgres, Refused
from upgrade_site import PREVIOUS

DAY = "2026-12-01"
COUNT = f"SELECT COUNT(DISTINCT visit_id) FROM k WHERE day = '{DAY}'"
cluster = lab.Cluster(nodes=1, replicas=1, binary=PREVIOUS)
schema = {
    "name": "k",
    "cap": {"rho": 1000000},
    "unlock": "immediate",
    "day": {"column": "day"},
    "key": "visit_id",
    "unit": {"column": "patient_id", "days_per_year": 4, "burst": 2, "rows_per_day": 1},
    "columns": {"visit_id": {"type": "id"}},
}
cluster.cli("dataset", "create", lab.write("k.yaml", json.dumps(schema)))
for source in "x" if lab.CONTROL else "xy":
    cluster.cli("source", "declare", "k", source, "--ids", "own")
    path = lab.write(
        "k.csv", "patient_id,day,visit_id\n" + "".join(f"{i},{DAY},{i}\n" for i in range(1, 201))
    )
    cluster.cli("load", "k", path, "--from", DAY, "--to", DAY, "--source", source)
ada = cluster.user("ada")


def ask() -> list[object]:
    session = Postgres(cluster, "ada", ada)
    session.query("SET ration.rho = 0.5")
    try:
        rows: object = session.query(COUNT)
    except Refused as refusal:
        rows = str(refusal)
    return [cluster.decided_job(ada, "count", COUNT, DAY, DAY, rho=0.001), rows]


before = ask()
cluster.up.terminate()
cluster.up.wait()
cluster = lab.Cluster(nodes=1, replicas=1)
deadline = time.time() + 120
while json.loads(cluster.cli("status", "--json", check=False).stdout or "{}").get("release", 0) < 7:
    assert time.time() < deadline, "the upgrade did not finish"
    time.sleep(0.25)
after = ask()
lab.verdict(after == before, "both are the same" if after == before else f"{before} became {after}")
