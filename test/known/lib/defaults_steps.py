"""Steps that the cases about default settings share."""

import atexit
import datetime
import itertools
import json
import shutil
import signal
import subprocess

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


def run(c, *words, timeout=200):
    """The command with just these words, which may fail."""
    return subprocess.run(
        [c.binary, *map(str, words)], capture_output=True, text=True, env=c.env(), timeout=timeout
    )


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


def back_up(c, nodes=None):
    """Copies the disks of stopped machines. Returns a function that puts them back, as on machines that then
    boot.
    """
    nodes, copy = nodes or every(c), TMP / f"backup{next(_numbers)}"
    parts = [(folder(c, node, part), copy / f"{part}{node}") for node in nodes for part in ("config", "data")]
    marks = {path: path.read_bytes() for node in nodes for path in memory(c, node)}
    for original, saved in parts:
        shutil.copytree(original, saved)

    def put_back(with_memory=False):
        for original, saved in parts:
            shutil.rmtree(original)
            shutil.copytree(saved, original)
        for path in [path for node in nodes for path in memory(c, node)]:
            path.unlink(missing_ok=True)
        for path, content in marks.items() if with_memory else ():
            path.write_bytes(content)

    return put_back


def unmount_vault():
    VAULT.rename(AWAY)
    VAULT.mkdir(exist_ok=True)


def mount_vault():
    VAULT.rename(TMP / f"hidden{next(_numbers)}")
    AWAY.rename(VAULT)


def restore_on_empty_disks(c):
    for node in every(c):
        shutil.rmtree(folder(c, node))
    start_all(c)
    c.cli("restore", "--config", folder(c, 0, "config"), "--all", "--yes", "--wait", "2m")
    healthy(c)


def lose_all_rows(c):
    healthy(c)
    kill_all(c)
    for node in every(c):
        shutil.rmtree(folder(c, node) / "blocks")
    start_all(c)
    assert until(lambda: all("lost" in problems(c, node) for node in every(c)))
