from __future__ import annotations

import json
from pathlib import Path

import pandas as pd
import pytest
from conftest import SCHEMA, Cluster

import ration

SEVERAL_TABLES = """
name: health
cap: {rho: 1}
unit: {column: person, days_per_year: 24}
tables:
  visits:
    day: {column: began}
    rows_per_day: 1
    columns: {ended: {type: date, min: 1970-01-01, max: 2030-12-31}}
  labs: {day: {column: taken}, rows_per_day: 8}
lookups:
  sets: {file: sets.csv, columns: {code: text, name: text}}
"""


def test_an_analyst_lists_datasets_tables_and_columns(
    client: ration.Client, cluster: Cluster, tmp_path: Path
) -> None:
    schema = SCHEMA.format(name="unloaded", cap=1, unlock="paced")
    schema += "  change: {type: decimal, min: -2.5, max: 0, places: 2, nullable: true}\n"
    (tmp_path / "schema.yaml").write_text(schema)
    cluster.run("dataset", "create", tmp_path / "schema.yaml")

    datasets = client.datasets().set_index("dataset")
    assert list(datasets.loc["visits"]) == [pd.Timestamp("2026-12-01"), pd.Timestamp("2026-12-14"), 14]
    assert datasets.loc["unloaded", "days"] == 0
    assert pd.isna(datasets.loc["unloaded", "first_day"])

    assert list(client.tables()["table"]) == list(datasets.index)
    assert client.tables("visits").to_numpy().tolist() == [["visits", "visits", "patient_id", "visit_date"]]

    columns = client.columns("unloaded").set_index("column")
    assert list(columns.index) == ["patient_id", "visit_date", "age", "sex", "change"]
    assert list(columns.loc["age", "type":"max"]) == ["integer", False, 0, 110]
    assert list(columns.loc["change", "type":"max"]) == ["decimal", True, -2.5, 0]
    assert columns.loc["sex", "values"] == ["F", "M", "X"]

    with pytest.raises(ration.RationError, match="nothing"):
        client.columns("nothing")

    (tmp_path / "sets.csv").write_text("code,name\nA,one\nB,\n")
    (tmp_path / "schema.yaml").write_text(SEVERAL_TABLES)
    cluster.run("dataset", "create", tmp_path / "schema.yaml")
    assert list(client.tables("health")["table"]) == ["visits", "labs", "sets"]
    assert list(client.columns("labs")["column"]) == ["person", "taken"]
    assert "age" in list(client.columns("visits")["column"])
    assert client.columns("health.visits").set_index("column").loc["ended", "max"] == pd.Timestamp(
        "2030-12-31"
    )
    assert list(client.columns("sets")["nullable"]) == [False, True]


def test_an_analyst_saves_lists_and_reads_a_view(client: ration.Client) -> None:
    saved = client.query("CREATE VIEW people AS SELECT DISTINCT patient_id FROM visits")
    assert saved.attrs["notes"] == ["Saved the view people."]
    assert client.views().fillna("").to_numpy().tolist() == [["people", "visits", ""]]
    days = {"start": "2026-12-01", "end": "2026-12-02"}
    assert list(client.query("SELECT COUNT(*) AS n FROM people", rho=0.001, **days)) == [
        "n",
        "n_low",
        "n_high",
    ]

    client.query("DROP VIEW people")
    assert client.views().empty


def test_a_project_pays_for_a_job_on_its_view(client: ration.Client, cluster: Cluster) -> None:
    terms = ["--dataset=visits", "--from=2026-12-01", "--to=2026-12-02", "--approval=IRB 8", "--ends=1d"]
    cluster.run("project", "create", "flu", "--rho=0.003", "--members=admin", *terms)
    member = ration.Client(cluster.urls, cluster.admin_token)
    member.query("CREATE VIEW women AS SELECT age FROM visits WHERE sex = 'F'", project="flu")
    assert member.views().to_numpy().tolist() == [["women", "visits", "flu"]]

    def ask(asker: ration.Client) -> ration.Job:
        sql = "SELECT COUNT(*) FROM women"
        return asker.run(sql, start="2026-12-01", end="2026-12-02", rho=0.002, reuse=False, project="flu")

    assert json.loads(ask(member).raw)["receipt"]["request"]["project"] == "flu"
    for asker, code in (member, "reserve_spent"), (client, "not_in_project"):
        with pytest.raises(ration.RefusedError) as refusal:
            ask(asker)
        assert refusal.value.reason.code == code


DEATHS = """
name: cdm
cap: {rho: 1}
unit: {column: person_id, days_per_year: 24}
tables:
  death: {day: {column: death_date}, rows_per_day: 1}
  observation_period:
    span: {start: observation_period_start_date, end: observation_period_end_date}
    rows_per_year: 2
    columns:
      observation_period_start_date: {type: date, min: 2000-01-01, max: 2099-12-31}
      observation_period_end_date: {type: date, min: 2000-01-01, max: 2099-12-31}
"""


def test_an_analyst_imports_a_cohort_from_atlas(
    client: ration.Client, cluster: Cluster, tmp_path: Path
) -> None:
    (tmp_path / "schema.yaml").write_text(DEATHS)
    cluster.run("dataset", "create", tmp_path / "schema.yaml")
    path = tmp_path / "cohort.json"
    path.write_text('{"PrimaryCriteria": {"CriteriaList": [{"Death": {}}]}}')
    assert "FROM death" in client.create_cohort("cdm", "died", atlas=path)
    client.create_cohort("cdm", "DIED", atlas=path, replace=True)
    assert list(client.views()["name"]) == ["died", "died_attrition"]

    client.run("CREATE VIEW cdm.taken_attrition AS SELECT 1 AS one")
    with pytest.raises(ration.RefusedError, match="already a view"):
        client.create_cohort("cdm", "taken", atlas=path)
    assert "taken" not in list(client.views()["name"])

    path.write_text('{"PrimaryCriteria": {"CriteriaList": [{"Specimen": {}}]}}')
    with pytest.raises(ration.RefusedError, match="needs the table specimen"):
        client.create_cohort("cdm", "died", atlas=path, replace=True)
