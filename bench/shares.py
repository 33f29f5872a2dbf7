"""What the benchmarks of the patient share have in common."""

import json
import re
import sys
import time
import urllib.error
import urllib.request

from harness import ROOT, Cluster, run, visits


def send(
    cluster: Cluster, number: int, method: str, path: str, body: dict, token: str = ""
) -> tuple[int, dict]:
    """Returns the status and the reply of a request, which it retries while the outcome is unknown."""
    url = cluster.nodes[number % len(cluster.nodes)]["url"] + path
    headers = {"Authorization": f"Bearer {token or cluster.token}"}
    while True:
        try:
            reply = urllib.request.urlopen(
                urllib.request.Request(url, json.dumps(body).encode(), headers, method=method)
            )
        except urllib.error.HTTPError as refusal:
            reply = refusal
        with reply:
            if reply.status not in (429, 503):
                return reply.status or 0, json.load(reply)
        time.sleep(0.1)


def create(cluster: Cluster, name: str, share: float, unlock: str = "immediate") -> None:
    path = cluster.folder / f"{name}.yaml"
    run(cluster.server, "synth", "--schema", path)
    unit = f"unit: {{column: patient_id, rows_per_day: 3, days_per_year: 104, patient_share: {share}}}"
    schema = re.sub(r"(?m)^unit:.*", unit, path.read_text())
    path.write_text(schema.replace("name: visits", f"name: {name}").replace("paced", unlock))
    cluster.command("dataset", "create", path)
    cluster.datasets.add(name)
    cluster.load(visits(), name)


def verify(cluster: Cluster, name: str, answers: list[dict]) -> None:
    export, evidence = cluster.folder / f"{name}.jsonl", cluster.folder / f"{name}-answers.jsonl"
    cluster.command("audit", "export", name, "--out", export)
    evidence.write_text("".join(json.dumps(answer) + "\n" for answer in answers))
    cluster.command("audit", "verify", export, "--answers", evidence)
    run(sys.executable, ROOT / "verifier/verify.py", export, "--answers", evidence)
