"""Turns the datasets that the cluster describes into frames. Nothing in them comes from the rows."""

from __future__ import annotations

from typing import Any

import pandas as pd

Dataset = dict[str, Any]


def datasets_frame(datasets: list[Dataset]) -> pd.DataFrame:
    rows = []
    for dataset in datasets:
        days = [day for span in dataset["loaded"] or [] for day in pd.date_range(span["from"], span["to"])]
        rows.append((dataset["name"], min(days, default=None), max(days, default=None), len(days)))
    return pd.DataFrame(rows, columns=["dataset", "first_day", "last_day", "days"])


def tables_frame(datasets: list[Dataset]) -> pd.DataFrame:
    rows = []
    for dataset in datasets:
        table = dataset["schema"]  # A dataset has one table, with the dataset's name.
        rows.append((dataset["name"], table["name"], table["unit"]["column"], table["day"]["column"]))
    return pd.DataFrame(rows, columns=["dataset", "table", "patient_column", "day_column"])


def columns_frame(dataset: Dataset) -> pd.DataFrame:
    table = dataset["schema"]
    rows = [
        {"column": table["unit"]["column"], "type": "patient", "nullable": False},
        {"column": table["day"]["column"], "type": "date", "nullable": False},
    ]
    for column in table["columns"] or []:
        row = {"column": column["name"], "type": column["type"], "nullable": column.get("nullable", False)}
        if column["type"] in ("integer", "decimal"):
            # The API gives a bound in units of the last decimal place, and leaves out one that is 0.
            row |= {bound: column.get(bound, 0) / 10 ** column.get("places", 0) for bound in ("min", "max")}
        if "values" in column:
            row["values"] = column["values"]
        rows.append(row)
    return pd.DataFrame(rows, columns=["column", "type", "nullable", "min", "max", "values"])
