"""Two hospitals each number their visits from 1, which a key allows, since it holds only within a source.
COUNT(DISTINCT visit_id) was 400, where PostgreSQL says 200.
It must be right or refused, and the refusal's advice must work.

The control gives each hospital its own numbers, and the schema says so.
"""

import json
from typing import Any

import lab

DAY = "2026-12-01"
COUNT = "SELECT COUNT(DISTINCT visit_id) FROM k"
cluster = lab.Cluster(nodes=1, replicas=1)
ada = cluster.user("ada")


def declare(command: str, **settings: bool) -> None:
    schema = {
        "name": "k",
        "cap": {"rho": 1000000},
        "unlock": "immediate",
        "day": {"column": "day"},
        "key": "visit_id",
        "unit": {"column": "patient_id", "days_per_year": 4, "burst": 2, "rows_per_day": 1},
        "columns": {"visit_id": {"type": "id", **settings}},
    }
    cluster.cli("dataset", command, lab.write("k.yaml", json.dumps(schema)))


def load(source: str, base: int) -> None:
    cluster.cli("source", "declare", "k", source, "--ids", "own")
    rows = "".join(f"{base + i},{DAY},{i + base * lab.CONTROL}\n" for i in range(1, 201))
    path = lab.write(source + ".csv", "patient_id,day,visit_id\n" + rows)
    cluster.cli("load", "k", path, "--from", DAY, "--to", DAY, "--source", source)


def ask(name: str, sql: str) -> Any:
    """The only number of an answer, or the code of a refusal."""
    status, job = cluster.decided_job(ada, name, sql, DAY, DAY, rho=5000)
    return job["rows"][0][0] if status == 200 else job["reason"]["code"]


declare("create")
load("x", 0)
got = [ask("alone", COUNT)]
load("y", 1000)
if lab.CONTROL:
    declare("update", **{"global": True})
got += [
    ask("alone", COUNT),  # a retry
    ask("both", COUNT),
    ask("outer", "SELECT SUM(n) FROM (SELECT day, COUNT(DISTINCT visit_id) n FROM k GROUP BY 1) s"),
    ask("advised", "SELECT COUNT(DISTINCT (patient_id, visit_id)) FROM k"),
]
of_both = 400 if lab.CONTROL else "crosses_patients"
lab.verdict(got == [200, 200, of_both, of_both, 400], f"it gives {got}")
