"""One node with one table, and a query's answer beside DuckDB's on the same file."""

import json
import uuid
from typing import Any

import duckdb
from lab import Cluster, write

FIRST, LAST = "2026-01-01", "2026-01-31"


def start(name: str, columns: dict[str, Any], rows: list[tuple[Any, ...]], rows_per_day: int = 1) -> Cluster:
    """Loads rows that start with the patient and the day, with no flag. None is an empty value."""
    cluster = Cluster(nodes=1, replicas=1)
    schema = {
        "name": name,
        "cap": {"rho": 1000000},
        "unlock": "immediate",
        "unit": {"column": "patient_id", "rows_per_day": rows_per_day, "days_per_year": 4, "burst": 3},
        "day": {"column": "day"},
        "columns": columns,
    }
    cluster.cli("dataset", "create", write(name + ".yaml", json.dumps(schema)))
    lines = [("patient_id", "day", *columns), *rows]
    file = write(
        name + ".csv", "".join(",".join("" if v is None else str(v) for v in line) + "\n" for line in lines)
    )
    duckdb.execute(f"CREATE TABLE {name} AS FROM '{file}'")
    cluster.load = cluster.cli("load", name, file, "--from", FIRST, "--to", LAST, check=False)
    return cluster


def ask(cluster: Cluster, sql: str, **more: Any) -> dict[str, Any] | None:
    """The answer, or None after a free refusal."""
    assert cluster.load.returncode == 0, cluster.load.stderr
    status, reply = cluster.decided_job(
        cluster.admin, uuid.uuid4().hex, sql, FIRST, LAST, **{"rho": 5000, **more}
    )
    if status in (400, 422) and reply["state"] == "refused":
        return None
    assert status == 200, reply
    return dict(reply)


def truth(sql: str) -> list[tuple[Any, ...]]:
    return duckdb.execute(sql).fetchall()
