#!/usr/bin/env python3
"""Rows that were loaded on the wrong days use up their patients' days, though no job has read them."""

from lab import Cluster, verdict, write

SCHEMA = """{name: visits, cap: {rho: 1}, day: {column: visit_date}, columns: {admitted: {type: boolean}},
  unit: {column: patient_id, rows_per_day: 1, days_per_year: 24}}"""
c = Cluster(nodes=1, replicas=1)
c.cli("dataset", "create", write("visits.yaml", SCHEMA))


def load(*days: int) -> str:
    rows = "".join(f"{patient},2020-12-0{day},true\n" for day in days for patient in range(1, 51))
    file = write("v.csv", "patient_id,visit_date,admitted\n" + rows)
    return c.cli("load", "visits", file, "--from", "2020-12-01", "--to", "2020-12-04", "--allow-fewer").stdout


load(1, 2, 3)
said = load(4).splitlines()[0]
verdict(said.startswith("Loaded 50 rows"), f"the corrected file has 50 rows: {said}")
