"""A project of ann and bob, on a dataset in which only ann may query labs.test."""

import json

from lab import Cluster, write

DAY = "2026-01-01"


def study(column_of_visits="kind"):
    """Returns the cluster and the two tokens."""
    cluster = Cluster(nodes=1, replicas=1)
    columns = {
        "visits": (column_of_visits, ["office", "ward"]),
        "labs": ("test", ["glucose", "hiv-viral-load"]),
    }
    tables = {
        table: {
            "day": {"column": "seen"},
            "rows_per_day": 1,
            "columns": {name: {"type": "category", "values": values}},
        }
        for table, (name, values) in columns.items()
    }
    unit = {"column": "patient_id", "days_per_year": 24}
    schema = {"name": "health", "cap": {"rho": 1000}, "unlock": "immediate", "unit": unit, "tables": tables}
    cluster.cli("dataset", "create", write("health.yaml", json.dumps(schema)))
    for table, (name, values) in columns.items():
        rows = "".join(f"{n},{DAY},{values[n % 2]}\n" for n in range(1, 101))
        file = write(table + ".csv", f"patient_id,seen,{name}\n{rows}")
        cluster.cli("load", "health", file, "--table", table, "--from", DAY, "--to", DAY)
    ann, bob = cluster.user("ann"), cluster.user("bob")
    cluster.cli("dataset", "access", "health", "--table", "labs", "--column", "test", "--user", "ann")
    cluster.cli(
        *("project", "create", "study", "--dataset", "health", "--from", DAY, "--to", DAY, "--part", "0.1"),
        *("--members", "ann,bob", "--approval", "IRB 1", "--ends", "30d"),
    )
    assert "hiv" not in json.dumps(cluster.http("GET", "/v1/datasets/health", bob))
    return cluster, ann, bob
