"""A one-node cluster whose days each hold one invented cohort, with a row for each patient."""

import datetime
import math
import random
import uuid
from collections.abc import Iterable
from typing import Any

from lab import Cluster, write

BOOLEAN = {"type": "boolean"}


def integer(low: int, high: int, **more: Any) -> dict[str, Any]:
    return {"type": "integer", "min": low, "max": high, **more}


def day(number: int) -> str:
    return str(datetime.date(2025, 1, 1) + datetime.timedelta(number))


def load(cluster: Cluster, name: str, columns: dict[str, Any], cohorts: Iterable[Iterable[Any]]) -> None:
    """Creates a dataset, and loads each cohort on a day of its own."""
    cluster.create(name, columns)
    lines, last = ["patient_id,visit_date," + ",".join(columns)], 0
    for last, rows in enumerate(cohorts):
        date = day(last)
        for patient, row in enumerate(rows):
            lines.append(f"p{patient},{date}," + ",".join("" if x is None else str(x) for x in row))
    file = write(name + ".csv", "\n".join(lines) + "\n")
    cluster.cli("load", name, file, "--from", day(0), "--to", day(last))
    file.unlink()


def start(columns: dict[str, Any], cohorts: Iterable[Iterable[Any]]) -> Cluster:
    """The dataset is called study."""
    cluster = Cluster(nodes=1, replicas=1)
    load(cluster, "study", columns, cohorts)
    return cluster


def ask(cluster: Cluster, sql: str, rho: float, cohort: int = 0) -> list[dict[str, Any]] | None:
    """The rows, in which a number with an interval is (value, low, high). None is a free refusal."""
    status, reply = cluster.decided_job(
        cluster.admin, uuid.uuid4().hex, sql, day(cohort), day(cohort), wait=60, rho=rho
    )
    if status in (400, 422):
        return None
    assert status == 200, (status, reply)
    rows = []
    for values, intervals in zip(reply["rows"], reply["intervals"], strict=False):
        row = {}
        for column, value, ends in zip(reply["columns"], values, intervals, strict=False):
            row[column] = (
                value
                if ends is None
                else (
                    value,
                    float("-inf") if ends[0] is None else ends[0],
                    float("inf") if ends[1] is None else ends[1],
                )
            )
        rows.append(row)
    return rows


def holds(cell: tuple[Any, float, float], truth: float) -> bool:
    """A NULL claims nothing."""
    return cell[0] is None or cell[1] <= truth <= cell[2]


def shown(cell: tuple[Any, float, float]) -> str:
    return "NULL" if cell[0] is None else "{:.4g} [{:.4g}, {:.4g}]".format(*cell)


def followed(dice: random.Random, yearly_rate: float, longest: int) -> tuple[int, bool]:
    """The whole days to an event with a constant hazard or to the end of follow-up, and whether the event
    came."""
    days = math.ceil(365.25 * dice.expovariate(yearly_rate))
    return min(days, longest), days <= longest
