"""A dataset with one held load, for the cases about what keeps its rows."""

import json
import re
from typing import Any

from lab import Cluster, write

DAY = "2020-12-01"
HEADER = "patient_id,visit_date,code\n"


def schema(**more: Any) -> dict[str, Any]:
    return {
        "name": "visits",
        "cap": {"rho": 1000000},
        "unlock": "immediate",
        "unit": {"column": "patient_id", "rows_per_day": 1, "protect": "day"},
        "day": {"column": "visit_date"},
        "columns": {"code": {"type": "category", "values": ["A", "B"]}},
        **more,
    }


def hold(c: Cluster) -> str:
    """The source loads 300 rows, and then a corrected file of 200, which is held. Returns the hold's
    number."""
    c.cli("dataset", "create", write("visits.yaml", json.dumps(schema())))
    role = ["--role", "source", "--dataset", "visits", "--source", "north"]
    token = json.loads(c.cli("user", "add", "feed", *role, "--json").stdout)["token"]
    for count, code in (300, "A"), (200, "B"):
        file = write("rows.csv", HEADER + "".join(f"{p},{DAY},{code}\n" for p in range(1, count + 1)))
        c.cli("load", "visits", file, "--from", DAY, "--to", DAY, token=token)
    return re.findall(r"(?m)^(\d+): north", c.cli("source", "held", "visits").stdout)[0]


def accept(c: Cluster, number: str) -> tuple[bool, str]:
    """Whether the held rows are in force after a steward accepts them, and what was seen."""
    done = c.cli("source", "accept", "visits", number, "--allow-fewer", check=False)
    body = {"sql": "SELECT code, COUNT(*) FROM visits GROUP BY code", "from": DAY, "to": DAY, "rho": 1000}
    node = next(n for n, each in enumerate(c.nodes) if each["pid"])
    status, reply = c.decided_job(c.admin, "count", body["sql"], DAY, DAY, node=node, rho=1000)
    assert status == 200, reply
    rows = reply["rows"]
    return rows == [
        ["A", 0],
        ["B", 200],
    ], f"accept says {(done.stderr or done.stdout).strip()[-260:]!r}, and the rows are {rows}"
