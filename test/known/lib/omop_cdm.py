"""A tiny invented OMOP folder, which is drafted, created and loaded as docs/omop.md says."""

import csv
import io
import json
import re
import subprocess
from pathlib import Path
from typing import Any

import lab

RANGE = ["--from", "2025-01-01", "--to", "2025-12-31"]
CONCEPT = (
    "concept_id,concept_name,domain_id,vocabulary_id,concept_class_id,standard_concept,"
    "concept_code,valid_start_date,valid_end_date,invalid_reason"
)
ANCESTOR = "ancestor_concept_id,descendant_concept_id,min_levels_of_separation,max_levels_of_separation"
RELATIONSHIP = "concept_id_1,concept_id_2,relationship_id,valid_start_date,valid_end_date,invalid_reason"
CONDITION = (
    "condition_occurrence_id,person_id,condition_concept_id,condition_start_date,"
    "condition_end_date,condition_source_concept_id"
)
FOLDER = lab.TMP / "cdm"


def table(name: str, header: str, rows: list[Any], folder: Path = FOLDER) -> None:
    folder.mkdir(exist_ok=True)
    with (folder / (name + ".csv")).open("w", newline="") as out:
        csv.writer(out, lineterminator="\n").writerows([header.split(","), *rows])


def concepts(domains: dict[int, str], nothing: str = "") -> list[Any]:
    return [
        (c, f"Concept {c}", d, "Invented", "Class", "S", c, "1970-01-01", "2099-12-31", nothing)
        for c, d in domains.items()
    ]


def people(count: int, folder: Path = FOLDER) -> None:
    """So many patients, who are observed throughout 2025."""
    everyone = range(1, count + 1)
    table("person", "person_id,gender_concept_id,year_of_birth", [(p, 0, 1970) for p in everyone], folder)
    table(
        "observation_period",
        "observation_period_id,person_id,observation_period_start_date,observation_period_end_date",
        [(p, p, "2020-01-01", "2025-12-31") for p in everyone],
        folder,
    )


def draft(folder: Path = FOLDER) -> Path:
    """The draft, with a cap so large that noise can be negligible."""
    done = subprocess.run([lab.BIN, "dataset", "draft", "--omop", folder], capture_output=True, text=True)
    if done.returncode:
        lab.verdict(True, "the draft was refused: " + done.stderr[-200:].strip())
    text = re.sub(r"(?m)^cap:.*", "cap: {rho: 1000000}", done.stdout).replace(
        "unlock: paced", "unlock: immediate"
    )
    (folder / "schema.yaml").write_text(text)
    return folder / "schema.yaml"


def start(may_refuse: bool = False) -> lab.Cluster:
    cluster = lab.Cluster()
    done = cluster.cli("dataset", "create", draft(), check=not may_refuse)
    if done.returncode:
        lab.verdict(True, "the dataset was refused: " + done.stderr[-200:].strip())
    cluster.cli("load", "omop", FOLDER, *RANGE)
    return cluster


def definition(criteria: list[Any], items: list[Any], **more: Any) -> dict[str, Any]:
    """All events of some criteria, with one concept set, whose ID is 0."""
    return {
        "ConceptSets": [{"id": 0, "name": "Invented", "expression": {"items": items}}],
        "PrimaryCriteria": {
            "CriteriaList": criteria,
            "ObservationWindow": {"PriorDays": 0, "PostDays": 0},
            "PrimaryCriteriaLimit": {"Type": "First"},
        },
        "QualifiedLimit": {"Type": "First"},
        "ExpressionLimit": {"Type": "First"},
        "CollapseSettings": {"CollapseType": "ERA", "EraPad": 0},
        **more,
    }


def item(concept: int, **flags: bool) -> dict[str, Any]:
    return {"concept": {"CONCEPT_ID": concept}, **flags}


def imported(
    cluster: lab.Cluster, name: str, cohort: dict[str, Any], *more: str
) -> subprocess.CompletedProcess[str]:
    return cluster.cli(
        "cohort",
        "create",
        "omop",
        name,
        "--atlas",
        lab.write("cohort.json", json.dumps(cohort)),
        *more,
        check=False,
    )


def ask(cluster: lab.Cluster, sql: str, days: list[str] = RANGE, token: str = "") -> tuple[int | None, str]:
    """One number with negligible noise, or None for a refusal, and whatever else was said."""
    done = cluster.cli("query", sql, *days, "--rho", 100, "--csv", check=False, token=token)
    if done.returncode:
        return None, done.stderr.strip()
    return round(float(list(csv.reader(io.StringIO(done.stdout)))[1][0])), done.stderr


def persons(cluster: lab.Cluster, cohort: dict[str, Any]) -> tuple[int, str]:
    """Imports a definition and counts its persons. A refusal of either is free, and ends the case as
    right."""
    done = imported(cluster, "studied", cohort)
    if done.returncode:
        lab.verdict(lab.CONTROL is False, "the import was refused: " + done.stderr[-200:].strip())
    count, said = ask(cluster, "SELECT COUNT(DISTINCT person_id) FROM studied")
    if count is None:
        lab.verdict(lab.CONTROL is False, "the count was refused: " + said[-200:])
    return count, done.stdout + done.stderr + said
