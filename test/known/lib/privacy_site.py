"""Steps that the cases about a patient's loss share."""

import datetime
import itertools
import json
import subprocess
import sys
from typing import Any

from lab import BIN, PORT, SRC, TMP, Cluster, write

_ids = itertools.count()


class Site(Cluster):
    """`ration up`, with further flags."""

    def __init__(
        self,
        *flags: Any,
        nodes: int = 1,
        shards: int = 1,
        port: int = PORT,
        name: str = "cluster",
        binary: str = BIN,
    ) -> None:
        super().__init__(nodes, shards, min(3, nodes), port, name, binary, flags)
        self.answers = []

    def declare(self, schema: dict[str, Any], *flags: str, verb: str = "create", check: bool = True) -> Any:
        return self.cli(
            "dataset", verb, write(schema["name"] + ".yaml", json.dumps(schema)), *flags, check=check
        )

    def load(
        self,
        dataset: str,
        table: str,
        header: str,
        rows: Any,
        first: Any = None,
        last: Any = None,
        *flags: Any,
        check: bool = True,
    ) -> Any:
        text = (
            header + "\n" + "".join(",".join("" if v is None else str(v) for v in row) + "\n" for row in rows)
        )
        days = ["--from", first, "--to", last] if first else []
        return self.cli(
            "load",
            dataset,
            write(f"rows{next(_ids)}.csv", text),
            "--table",
            table,
            *days,
            *flags,
            check=check,
        )

    def ask(
        self, sql: str, first: Any, last: Any, token: str = "", wait: int = 20, **more: Any
    ) -> tuple[int, Any]:
        status, reply = self.decided_job(
            token or self.admin, f"job{next(_ids)}", sql, str(first), str(last), wait=wait, **more
        )
        if status == 200:
            self.answers.append(reply)
        return status, reply

    def quote(self, sql: str, first: Any, last: Any, token: str = "", **more: Any) -> tuple[int, Any]:
        return self.http(
            "POST",
            "/v1/quote",
            token,
            {"sql": sql, "from": str(first), "to": str(last), "reuse": False, **more},
        )

    def blocks(self, dataset: str, first: Any, last: Any, token: str = "") -> Any:
        return self.http("GET", f"/v1/datasets/{dataset}/budget?from={first}&to={last}", token)[1]

    def audits(self, dataset: str, *flags: Any) -> list[Any]:
        """The reports of both verifiers on a new export and all answers."""
        export = TMP / f"export{next(_ids)}.jsonl"
        self.cli("audit", "export", dataset, "--out", export)
        self.export = export
        answers = write("answers.jsonl", "".join(json.dumps(a) + "\n" for a in self.answers))
        reports = []
        for command in ([BIN, "audit", "verify"], [sys.executable, SRC / "verifier/verify.py"]):
            done = subprocess.run(
                [str(w) for w in [*command, export, "--answers", answers, "--json", *flags]],
                capture_output=True,
                text=True,
            )
            try:
                reports.append(json.loads(done.stdout))
            except ValueError:
                reports.append({"valid": False, "problems": [done.stdout[-300:] + done.stderr[-600:]]})
        return reports


def day(text: Any, plus: int = 0) -> datetime.date:
    return datetime.date.fromisoformat(str(text)) + datetime.timedelta(plus)


def clinic(site: Site, cap: dict[str, float], days_per_year: int, **unit: Any) -> None:
    """The dataset clinic, whose table visits keeps one row of a patient a day."""
    table = {"day": {"column": "visit_date"}, "rows_per_day": 1, "columns": {"urgent": {"type": "boolean"}}}
    unit = {"column": "patient_id", "days_per_year": days_per_year, **unit}
    site.declare(
        {"name": "clinic", "cap": cap, "unlock": "immediate", "unit": unit, "tables": {"visits": table}}
    )


def send(site: Site, patients: Any, date: Any, *flags: Any, token: str = "") -> bool:
    """Loads one visit of each patient into clinic, and tells whether that succeeded."""
    text = "patient_id,visit_date,urgent\n" + "".join(f"{p},{date},{p % 2}\n" for p in patients)
    words = ["load", "clinic", write(f"rows{next(_ids)}.csv", text), "--from", date, "--to", date, *flags]
    return site.cli(*words, token=token, check=False).returncode == 0


def id_file(patients: Any) -> Any:
    return write(f"ids{next(_ids)}.csv", "patient_id\n" + "".join(f"{p}\n" for p in patients))
