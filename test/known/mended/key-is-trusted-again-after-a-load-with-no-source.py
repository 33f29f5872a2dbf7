"""A hospital with no source name and one named south each number their visits from 1. COUNT(DISTINCT
visit_id) must be right or refused. After the first one's next nightly load, a plain one of a new day, it is
neither: that load marks every other feed as having no rows, so the table seems to have one sender.

The control gives the nightly load --append.
"""

import json

import lab

DAY, NEXT = "2026-12-01", "2026-12-02"
cluster = lab.Cluster(nodes=1, replicas=1)
ada = cluster.user("ada")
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


def load(day, patients, visits, *flags):
    rows = "".join(f"{patients + i},{day},{visits + i}\n" for i in range(1, 201))
    cluster.cli(
        "load",
        "k",
        lab.write("v.csv", "patient_id,day,visit_id\n" + rows),
        "--from",
        day,
        "--to",
        day,
        *flags,
    )


def ask(name):
    status, job = cluster.decided_job(ada, name, "SELECT COUNT(DISTINCT visit_id) FROM k", DAY, DAY, rho=5000)
    return (job["rows"][0][0], job.get("notes")) if status == 200 else (job["reason"]["code"], None)


load(DAY, 0, 0)
cluster.cli("source", "declare", "k", "south", "--ids", "shared")
load(DAY, 1000, 0, "--source", "south")
before = ask("before")
load(NEXT, 0, 200, *(["--append"] if lab.CONTROL else []))
after = ask("after")
lab.verdict(
    after[0] in (200, "crosses_patients"),
    f"PostgreSQL says 200; before the nightly load {before}, and after it {after}",
)
