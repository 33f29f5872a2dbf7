"""An independent count: DuckDB over the rows that the recorded changes left at each version."""

import bisect
import functools
import io
import re
from typing import Any

import duckdb
import model
import pandas

FOREVER = 1 << 60


class Truth:
    def __init__(self, dataset: str, changes: list[tuple[int, dict[str, Any]]]) -> None:
        """Changes has each recorded change under every version at which the export says that it applied."""
        self.dataset, self.versions = dataset, [version for version, _ in changes]
        self.changes = changes
        self.database = duckdb.connect(config={"threads": 1})
        self.count = functools.cache(self._count)
        rows = model.Rows()
        born: dict[str, dict[tuple, int]] = {table: {} for table in model.COLUMNS}
        lives: dict[str, list[tuple]] = {table: [] for table in model.COLUMNS}
        for version, change in changes:
            rows.apply(change)
            for table in [change["table"]] if "table" in change else model.COLUMNS:
                # Two sources may send equal spans, so each row goes with its source.
                now = rows.visible(table)
                lives[table] += [(*old[1], born[table].pop(old), version) for old in born[table].keys() - now]
                born[table] |= dict.fromkeys(now - born[table].keys(), version)
        for table, columns in model.COLUMNS.items():
            lives[table] += [(*row, version, FOREVER) for (_, row), version in born[table].items()]
            self.database.register(
                "frame", pandas.DataFrame(lives[table], columns=[*columns, "came", "went"])
            )
            typed = ", ".join(f"{name}::DATE AS {name}" if name in model.DATES else name for name in columns)
            self.database.execute(f"CREATE TABLE all_{table} AS SELECT {typed}, came, went FROM frame")
        self.database.execute("ALTER TABLE all_visits ADD code INT; UPDATE all_visits SET code = cost")
        for table, text in model.vocabulary(0).items():
            self.database.register("frame", pandas.read_csv(io.StringIO(text)))
            self.database.execute(f"CREATE TABLE {table} AS FROM frame")

    def was_loaded(self, after: int, through: int, request: dict[str, Any]) -> bool:
        """Whether a table that a request reads was loaded, on one of its days, between two versions."""
        return any(
            after < version <= through
            and change.get("table", "no table") in request["sql"]
            and (not change["from"] or (change["from"] <= request["to"] and request["from"] <= change["to"]))
            for version, change in self.changes
        )

    def at(self, version: int, request: dict[str, Any], with_erased: bool = False) -> list[tuple]:
        """The rows of a query before any are picked.

        With with_erased, the visits that erasures and merges removed after their day's last load count too.
        """
        sql = re.sub(r" (HAVING|ORDER BY) .*", "", request["sql"]).replace(self.dataset + ".", "")
        version = self.versions[bisect.bisect_right(self.versions, version) - 1]
        return self.count(version, sql, request["from"], request["to"], with_erased)

    def _count(self, version: int, sql: str, first: str, last: str, with_erased: bool) -> list[tuple]:
        erased = [
            f"went = {erasure} AND day = '{day}'"
            for erasure, change in self.changes
            if with_erased and erasure <= version and change["kind"] in ("erase", "merge")
            for day in model.days(first, last)
            if not self.was_loaded(erasure, version, {"sql": "visits", "from": day, "to": day})
        ]
        alive = f"came <= {version} AND ({' OR '.join([f'went > {version}', *erased])})"
        in_range = f"day BETWEEN '{first}' AND '{last}'"
        overlaps = f"start_date <= '{last}' AND (end_date IS NULL OR end_date >= '{first}')"
        tables = ", ".join(
            f"{table} AS (FROM all_{table} WHERE {alive} AND {condition})"
            for table, condition in zip(model.COLUMNS, (in_range, in_range, "true", overlaps), strict=True)
            if table in sql
        )
        return self.database.execute(f"WITH {tables} {sql}").fetchall()
