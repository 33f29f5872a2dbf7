"""A dataset for the cases about PostgreSQL sessions."""

import json

from lab import Cluster, write
from outside_pg import Session

FIRST, LAST = "2026-03-01", "2026-03-10"


def health(c: Cluster) -> None:
    """Creates two tables, and loads visits. Day d has 100 d of them."""
    born = {"type": "date", "min": "1900-01-02", "max": "2039-12-31"}
    schema = {
        "name": "health",
        "cap": {"rho": 1000000},
        "unlock": "immediate",
        "unit": {"column": "patient_id", "protect": "day"},
        "tables": {
            "visits": {"day": {"column": "visit_date"}, "rows_per_day": 1, "columns": {"born": born}},
            "labs": {
                "day": {"column": "lab_date"},
                "rows_per_day": 1,
                "columns": {"value": {"type": "integer", "min": 0, "max": 100}},
            },
        },
    }
    c.cli("dataset", "create", write("health.yaml", json.dumps(schema)))
    rows = "".join(
        f"{p},2026-03-{d:02},{1940 + p % 60}-03-0{1 + p % 9}\n"
        for d in range(1, 11)
        for p in range(1, 100 * d + 1)
    )
    c.cli(
        "load",
        "health",
        write("visits.csv", "patient_id,visit_date,born\n" + rows),
        "--table",
        "visits",
        "--from",
        FIRST,
        "--to",
        LAST,
    )


def session(c: Cluster, rho: float = 1000) -> Session:
    s = Session(c.nodes[0]["postgres"], "admin", c.admin)
    assert not s.query(f"SET ration.rho = {rho}; SET ration.from = '{FIRST}'; SET ration.to = '{LAST}'").error
    return s
