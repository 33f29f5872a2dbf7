"""A job that waits for budget while a category gains a value, and rows with that value are loaded."""

import json
import uuid
from typing import Any

from lab import Cluster, write

FIRST, LAST = "2026-01-01", "2026-01-31"


class Waiting:
    """300 patients have a visit. The first 100 have a prescription of A01 or B02."""

    def __init__(self) -> None:
        self.cluster = Cluster(nodes=1, replicas=1)
        write("formulary.csv", "code\nA01\nB02\n")
        self.declare("create", ["A01", "B02"])
        self.load(
            "visits",
            "kind",
            [(1000 + p, "2026-01-05", "emergency" if p % 3 else "routine") for p in range(300)],
        )
        self.prescriptions = [(1000 + p, "2026-01-06", ["A01", "B02"][p % 2]) for p in range(100)]
        self.load("prescriptions", "drug", self.prescriptions)

    def declare(self, verb: str, drugs: list[str]) -> None:
        def table(name: str, values: list[str]) -> dict[str, Any]:
            return {
                "day": {"column": "day"},
                "rows_per_day": 1,
                "columns": {name: {"type": "category", "values": values}},
            }

        schema = {
            "name": "health",
            "cap": {"rho": 1000000},
            "unit": {"column": "patient_id", "days_per_year": 6, "burst": 4},
            "tables": {
                "visits": table("kind", ["routine", "emergency"]),
                "prescriptions": table("drug", drugs),
            },
            "lookups": {"formulary": {"file": "formulary.csv", "columns": {"code": "text"}}},
        }
        self.cluster.cli("dataset", verb, write("health.yaml", json.dumps(schema)))

    def load(self, table: str, column: str, rows: list[tuple[Any, ...]], *flags: str) -> None:
        text = f"patient_id,day,{column}\n" + "".join(",".join(map(str, row)) + "\n" for row in rows)
        self.cluster.cli(
            "load",
            "health",
            write(table + ".csv", text),
            "--table",
            table,
            "--from",
            FIRST,
            "--to",
            LAST,
            *flags,
        )

    def submit(self, sql: str) -> None:
        """Spends what the last day has unlocked, so that the job must wait."""
        cluster, count = self.cluster, "SELECT COUNT(*) FROM visits"
        for _ in range(4):
            quote = cluster.http(
                "POST", "/v1/quote", body={"sql": count, "from": LAST, "to": LAST, "rho": 1}
            )[1]
            if quote["available"] > 3:
                cluster.decided_job(
                    cluster.admin, uuid.uuid4().hex, count, LAST, LAST, rho=int(quote["available"])
                )
        status, reply = cluster.decided_job(cluster.admin, "waiting", sql, FIRST, LAST, wait=0, rho=500)
        assert status == 202, reply

    def answer(self) -> dict[str, Any] | None:
        """Unlocks the days. It returns None if the job has ended at no charge."""
        self.cluster.cli("dataset", "unlock", "health", "--from", FIRST, "--to", LAST, "--fraction", "1")
        status, reply = self.cluster.http("GET", "/v1/jobs/waiting?wait=60", timeout=90)
        if status in (410, 422) and not reply.get("charged"):
            return None
        assert status == 200, reply
        return dict(reply)
