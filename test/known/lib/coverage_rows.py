"""A one-node cluster whose days each hold one invented cohort, with a row for each patient."""

import datetime
import uuid
from collections.abc import Iterable
from typing import Any

from lab import Cluster, write

BOOLEAN = {"type": "boolean"}
COHORT = (
    "WITH cohort AS (SELECT DISTINCT ON (patient_id) * FROM study ORDER BY patient_id,"
    " visit_date) SELECT * FROM "
)


def integer(low: int, high: int) -> dict[str, Any]:
    return {"type": "integer", "min": low, "max": high}


def day(number: int) -> str:
    return str(datetime.date(2025, 1, 1) + datetime.timedelta(number))


def start(columns: dict[str, Any], cohorts: Iterable[Iterable[Any]]) -> Cluster:
    cluster = Cluster(nodes=1, replicas=1)
    cluster.create("study", columns)
    lines, last = ["patient_id,visit_date," + ",".join(columns)], 0
    for last, rows in enumerate(cohorts):
        date = day(last)
        lines += (f"p{patient},{date}," + ",".join(map(str, row)) for patient, row in enumerate(rows))
    cluster.cli(
        "load", "study", write("study.csv", "\n".join(lines) + "\n"), "--from", day(0), "--to", day(last)
    )
    return cluster


def ask(cluster: Cluster, call: str, rho: float, cohort: int = 0) -> list[dict[str, Any]]:
    """The rows of a statistic of `cohort`, in which a number with an interval is (value, low, high). A free
    refusal has none."""
    status, reply = cluster.decided_job(
        cluster.admin, uuid.uuid4().hex, COHORT + call, day(cohort), day(cohort), wait=60, rho=rho
    )
    if status in (400, 422):
        return []
    assert status == 200, (status, reply)
    return [
        {
            column: value
            if ends is None
            else (
                value,
                float("-inf") if ends[0] is None else ends[0],
                float("inf") if ends[1] is None else ends[1],
            )
            for column, value, ends in zip(reply["columns"], values, intervals, strict=False)
        }
        for values, intervals in zip(reply["rows"], reply["intervals"], strict=False)
    ]


def shown(cell: tuple[Any, float, float]) -> str:
    return "NULL" if cell[0] is None else "{:.4g} [{:.4g}, {:.4g}]".format(*cell)
