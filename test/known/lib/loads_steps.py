"""Steps that the cases about the steward's data share."""

import datetime
import itertools
import json

from lab import TMP, write

_numbers = itertools.count()
DATE = {"type": "date", "min": "2000-01-01", "max": "2059-12-31"}


def day(number, first="2026-03-01"):
    return str(datetime.date.fromisoformat(first) + datetime.timedelta(number))


def days(first, last=None):
    return "--from", first, "--to", last or first


def category(*values, **more):
    return {"type": "category", "values": list(values), **more}


def events(rows_per_day=2, key=None, **columns):
    table = {"day": {"column": "visit_date"}, "rows_per_day": rows_per_day, "columns": columns}
    return {**table, "key": key} if key else table


def patients(**columns):
    return {"one_row_per": "patient", "columns": columns}


def spans(rows_per_year=4, key=None, **columns):
    columns = {"start_date": DATE, "end_date": {**DATE, "nullable": True}, **columns}
    table = {
        "span": {"start": "start_date", "end": "end_date"},
        "rows_per_year": rows_per_year,
        "columns": columns,
    }
    return {**table, "key": key} if key else table


def declare(c, tables, *flags, verb="create", name="health", check=True, more=None, **unit):
    """Creates or updates a dataset, with a cap under which counts are exact."""
    unit = {"column": "patient_id", **(unit or {"days_per_year": 24, "burst": 8})}
    schema = {
        "name": name,
        "cap": {"rho": 1000000},
        "unlock": "immediate",
        "unit": unit,
        "tables": tables,
        **(more or {}),
    }
    return c.cli("dataset", verb, write(name + ".yaml", json.dumps(schema)), *flags, check=check)


def text(header, rows):
    return header + "\n" + "".join(",".join("" if v is None else str(v) for v in row) + "\n" for row in rows)


def csv(header, rows):
    return write(f"{next(_numbers)}.csv", text(header, rows))


def folder(**tables):
    """Each table is a header and its rows."""
    path = TMP / f"export{next(_numbers)}"
    path.mkdir()
    for name, (header, rows) in tables.items():
        (path / f"{name}.csv").write_text(text(header, rows))
    return path


def ask(c, sql, first, last=None, token="", **more):
    return c.decided_job(
        token or c.admin, f"job{next(_numbers)}", sql, first, last or first, **{"rho": 5000, **more}
    )[1]


def rows(c, sql, first, last=None, **more):
    reply = ask(c, sql, first, last, **more)
    assert isinstance(reply, dict), reply
    assert "rows" in reply, reply
    return reply["rows"]


def count(c, sql, first, last=None, **more):
    return round(rows(c, sql, first, last, **more)[0][0])


def groups(c, sql, first, last=None, **more):
    """The groups that are not empty, with the last column of each."""
    found = {
        tuple(row[:-1]) if len(row) > 2 else row[0]: round(row[-1])
        for row in rows(c, sql, first, last, **more)
    }
    return {key: value for key, value in found.items() if value}
