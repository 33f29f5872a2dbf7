"""Steps that the cases about default settings share."""

import atexit
import datetime
import itertools
import json
import shutil
import signal

from lab import TMP, Cluster, write
from steps import folder, healthy, memory, problems, until

DAY = "2026-03-01"
VAULT, AWAY = TMP / "vault", TMP / "away"
_numbers = itertools.count()
atexit.register(
    lambda: [
        path.unlink(missing_ok=True) for c in Cluster.all for node in every(c) for path in memory(c, node)
    ]
)


def day(number, first=DAY):
    return str(datetime.date.fromisoformat(first) + datetime.timedelta(number))


def days(first=DAY, last=None):
    return "--from", first, "--to", last or first


def category(*values, **more):
    return {"type": "category", "values": values, **more}


def events(rows_per_day=1, **columns):
    return {"day": {"column": "visit_date"}, "rows_per_day": rows_per_day, "columns": columns}


def spans(rows_per_year=4):
    date = {"type": "date", "min": "2000-01-01", "max": "2039-12-31"}
    columns = {"start_date": date, "end_date": {**date, "nullable": True}}
    return {
        "span": {"start": "start_date", "end": "end_date"},
        "rows_per_year": rows_per_year,
        "columns": columns,
    }


def declare(c, tables, verb="create", check=True, **unit):
    """Creates or updates the dataset health, with a cap under which counts are exact."""
    unit = {"column": "patient_id", **(unit or {"days_per_year": 24})}
    schema = {
        "name": "health",
        "cap": {"rho": 1000000},
        "unlock": "immediate",
        "unit": unit,
        "tables": tables,
    }
    return c.cli("dataset", verb, write("health.yaml", json.dumps(schema)), check=check)


def csv(header, rows):
    return write(
        f"{next(_numbers)}.csv", header + "\n" + "".join(",".join(map(str, row)) + "\n" for row in rows)
    )


def load(c, table, file, *flags, **more):
    return c.cli("load", "health", file, "--table", table, *flags, **more)


def ask(c, sql, first=DAY, last=None, token="", **more):
    """The reply to a new job."""
    return c.decided_job(
        token or c.admin, f"job{next(_numbers)}", sql, first, last or first, **{"rho": 2000, **more}
    )[1]


def count(c, sql="SELECT COUNT(*) FROM visits", first=DAY, last=None, **more):
    reply = ask(c, sql, first, last, **more)
    assert "rows" in reply, reply
    return reply["rows"][0][0]


def every(c):
    return range(len(c.nodes))


def signal_all(c, number):
    for node in every(c):
        c.signal(node, number)


def kill_all(c):
    signal_all(c, signal.SIGKILL)
    for node in every(c):
        c.kill(node)


def start_all(c):
    for node in every(c):
        c.start(node)


def lose_all_rows(c):
    healthy(c)
    kill_all(c)
    for node in every(c):
        shutil.rmtree(folder(c, node) / "blocks")
    start_all(c)
    assert until(lambda: all("lost" in problems(c, node) for node in every(c)))
