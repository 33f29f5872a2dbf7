"""Turns the datasets that the cluster describes into frames. Nothing in them comes from the rows."""

from __future__ import annotations

from typing import Any

import pandas as pd

Dataset = dict[str, Any]
Table = dict[str, Any]


def datasets_frame(datasets: list[Dataset]) -> pd.DataFrame:
    rows = []
    for dataset in datasets:
        days = [day for span in dataset["loaded"] or [] for day in pd.date_range(span["from"], span["to"])]
        rows.append((dataset["name"], min(days, default=None), max(days, default=None), len(days)))
    return pd.DataFrame(rows, columns=["dataset", "first_day", "last_day", "days"])


def tables_of(dataset: Dataset) -> list[Table]:
    """Returns a dataset's tables and then its lookups, which have no day."""
    schema = dataset["schema"]
    return [*schema.get("tables", [schema]), *schema.get("lookups", [])]


def tables_frame(datasets: list[Dataset]) -> pd.DataFrame:
    rows = []
    for dataset in datasets:
        for table in tables_of(dataset):
            roles = (
                (dataset["schema"]["unit"]["column"], table["day"]["column"] or None)
                if "day" in table
                else (None, None)
            )
            rows.append((dataset["name"], table["name"], *roles))
    return pd.DataFrame(rows, columns=["dataset", "table", "patient_column", "day_column"])


def find_tables(datasets: list[Dataset], name: str) -> list[tuple[Dataset, Table]]:
    """Returns what a name such as labs or health.labs may stand for in SQL."""
    owner, _, name = name.lower().rpartition(".")
    named = [
        (dataset, table) for dataset in datasets for table in tables_of(dataset) if table["name"] == name
    ]
    owned = [(dataset, table) for dataset, table in named if dataset["name"] == (owner or name)]
    return owned if owned or owner else named


def columns_frame(dataset: Dataset, table: Table) -> pd.DataFrame:
    names = ["column", "type", "nullable", "min", "max", "values"]
    if "day" not in table:
        listed = [
            (c["name"], c["type"], "" in c["values"], None, None, c["values"]) for c in table["columns"]
        ]
        return pd.DataFrame(listed, columns=names)
    rows = [{"column": dataset["schema"]["unit"]["column"], "type": "patient", "nullable": False}]
    if table["day"]["column"]:  # which a table of patients or of spans lacks
        rows.append({"column": table["day"]["column"], "type": "date", "nullable": False})
    for column in table.get("columns") or []:
        row = {"column": column["name"], "type": column["type"], "nullable": column.get("nullable", False)}
        if column["type"] in ("integer", "decimal"):
            # The API gives a bound in units of the last decimal place, and leaves out one that is 0.
            row |= {bound: column.get(bound, 0) / 10 ** column.get("places", 0) for bound in ("min", "max")}
        if column["type"] == "date":
            row |= {bound: pd.Timestamp(column.get(bound, 0), unit="D") for bound in ("min", "max")}
        if "values" in column:
            row["values"] = column["values"]
        rows.append(row)
    return pd.DataFrame(rows, columns=names)
