"""What the benchmarks on OMOP databases share."""

import json
import re
import time
import urllib.error
import urllib.request
import uuid
from collections.abc import Callable
from pathlib import Path

from harness import Cluster, setting

FROM, TO = setting("FROM", "2017-01-01"), setting("TO", "2026-12-31")


class RefusedError(Exception):
    """A definition or a job was refused."""


def load(cluster: Cluster, data: Path, edit: Callable[[str], str]) -> None:
    """Loads a folder as the dataset omop, under its edited draft, and waits for its slabs."""
    if memory := setting("MEMORY_MIB", 0):
        cluster.configure(cluster.nodes, {"memory_mib": memory})
    schema = cluster.command("dataset", "draft", "--omop", data)
    schema = re.sub(r"(?m)^unlock:.*", "unlock: immediate", re.sub(r"(?m)^name:.*", "name: omop", schema))
    folder = cluster.folder / "omop"  # a schema names its vocabulary by paths from its own folder
    folder.mkdir()
    for table in data.iterdir():
        (folder / table.name).symlink_to(table.resolve())
    (folder / "drafted.yaml").write_text(edit(schema))
    cluster.command("dataset", "create", folder / "drafted.yaml")
    cluster.command("load", "omop", data, "--from", FROM, "--to", TO)
    cluster.await_slabs()


def ask(cluster: Cluster, sql: str, **cost: float) -> tuple[dict, float]:
    """Returns an answered job and its milliseconds."""
    body = json.dumps({"sql": sql, "from": FROM, "to": TO, "reuse": False, **cost}).encode()
    url = f"{cluster.nodes[0]['url']}/v1/jobs/{uuid.uuid4().hex}?wait=120"
    request = urllib.request.Request(url, body, {"Authorization": f"Bearer {cluster.token}"}, method="PUT")
    began = time.monotonic()
    while True:
        try:
            reply = urllib.request.urlopen(request)
        except urllib.error.HTTPError as refusal:
            reply = refusal
        with reply:
            job = json.load(reply)
        if job["state"] == "answered":
            return job, 1000 * (time.monotonic() - began)
        if job.get("reason", {}).get("code") != "finishing":
            raise RefusedError(str(job)[:300])
