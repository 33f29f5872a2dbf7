"""Datasets that differ in one patient, and what is seen of them without a charge."""

import json
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from lab import TMP, Cluster, write

CODES = [f"C{n:02}" for n in range(32)]


def create(cluster: Cluster, name: str, rows_per_day: int = 2) -> None:
    schema = {
        "name": name,
        "cap": {"epsilon": 1, "delta": 1e-6},
        "unit": {"column": "patient_id", "rows_per_day": rows_per_day, "days_per_year": 200},
        "day": {"column": "visit_date"},
        "columns": {"code": {"type": "category", "values": CODES}},
    }
    cluster.cli("dataset", "create", write(name + ".yaml", json.dumps(schema)))


def source_token(cluster: Cluster, dataset: str) -> str:
    """For the source north, as the user DATASET-feed."""
    role = ["--role", "source", "--dataset", dataset, "--source", "north"]
    return str(json.loads(cluster.cli("user", "add", dataset + "-feed", *role, "--json").stdout)["token"])


def file_of(rows: Iterable[tuple[Any, Any, str]]) -> Path:
    return write("rows.csv", "patient_id,visit_date,code\n" + "".join(f"{p},{d},{c}\n" for p, d, c in rows))


def loads(
    cluster: Cluster, dataset: str, rows: Any, first: Any, last: Any, *flags: str, token: str = ""
) -> bool:
    days = ["--from", first, "--to", last]
    return (
        cluster.cli("load", dataset, file_of(rows), *days, *flags, token=token, check=False).returncode == 0
    )


def can_quote(cluster: Cluster, analyst: str, dataset: str, day: Any) -> bool:
    """Whether the free quote of one day's count finds that day loaded."""
    body = {"sql": f"SELECT COUNT(*) FROM {dataset}", "from": str(day), "to": str(day), "rho": 0.00001}
    status, reply = cluster.http("POST", "/v1/quote", analyst, body)
    assert status in (200, 422), (status, reply)
    return status == 200 and "day_not_loaded" not in str(reply)


def changes_by(cluster: Cluster, auditor: str, dataset: str, user: str) -> list[str]:
    """The kinds of one user's changes in the audit's export."""
    out = TMP / "export.jsonl"
    out.unlink(missing_ok=True)
    cluster.cli("audit", "export", dataset, "--out", out, token=auditor)
    lines = map(json.loads, out.read_text().splitlines())
    return [line["kind"] for line in lines if line["type"] == "change" and line["actor"] == user]
