"""A real three-node cluster with two weeks of synthetic visits."""

from __future__ import annotations

import contextlib
import itertools
import json
import os
import random
import socket
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pandas as pd
import pytest

import ration

REPOSITORY = Path(__file__).parents[2]
NODES = 3

# Under the cap of "visits" a job can drown its noise. "scarce" is paced, so a large job waits.
SCHEMA = """
name: {name}
cap: {{rho: {cap}}}
unlock: {unlock}
unit: {{column: patient_id, rows_per_day: 1, protect: day}}
day: {{column: visit_date, zone: UTC}}
columns:
  age: {{type: integer, min: 0, max: 110}}
  sex: {{type: category, values: [F, M, X]}}
"""


@dataclass
class Cluster:
    binary: Path
    urls: list[str]
    admin_token: str
    visits: Path

    def run(self, *arguments: str | Path) -> str:
        environment = os.environ | {"RATION_URL": ",".join(self.urls), "RATION_TOKEN": self.admin_token}
        return subprocess.check_output([self.binary, *arguments], env=environment, text=True)


@contextlib.contextmanager
def claimed_ports() -> Iterator[int]:
    """Gives the first of a block of ports. A listener just before them keeps other tests out, as in Go's."""
    while True:
        start = 14000 + 128 * random.randrange(140)
        try:
            claim = socket.create_server(("127.0.0.1", start))
        except OSError:
            continue
        with claim:
            yield start + 1
        return


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    folder = tmp_path_factory.mktemp("cluster")
    binary, manifest = folder / "ration", folder / "data" / "cluster.json"
    subprocess.run(["go", "build", "-o", binary, "./cmd/ration"], cwd=REPOSITORY, check=True)
    with (
        claimed_ports() as port,
        subprocess.Popen(
            [binary, "up", f"--dir={manifest.parent}", f"--nodes={NODES}", f"--port={port}"]
        ) as up,
    ):
        try:
            deadline = time.monotonic() + 60
            while not manifest.exists():
                assert up.poll() is None, "ration up ended"
                assert time.monotonic() < deadline, "the cluster did not start"
                time.sleep(0.05)
            described = json.loads(manifest.read_text())
            urls = [node["url"] for node in described["nodes"]]
            cluster = Cluster(binary, urls, described["admin_token"], folder / "visits.csv")
            cluster.run(
                "synth", "--from=2026-12-01", "--days=14", "--rows=7000", "--seed=1", "--out", cluster.visits
            )
            for name, cap, unlock in [("visits", 1000000, "immediate"), ("scarce", 1, "paced")]:
                (folder / "schema.yaml").write_text(SCHEMA.format(name=name, cap=cap, unlock=unlock))
                cluster.run("dataset", "create", folder / "schema.yaml")
                cluster.run("load", name, cluster.visits, "--from=2026-12-01", "--to=2026-12-14")
            yield cluster
        finally:
            up.terminate()


_analysts = itertools.count()


@pytest.fixture
def token(cluster: Cluster) -> str:
    """The token of a new analyst, who has no jobs and no spend."""
    reply = cluster.run("user", "add", f"analyst{next(_analysts)}", "--role=analyst", "--json")
    return str(json.loads(reply)["token"])


@pytest.fixture
def client(cluster: Cluster, token: str) -> ration.Client:
    return ration.Client(cluster.urls, token)


@pytest.fixture
def visits(cluster: Cluster) -> pd.DataFrame:
    """The rows that were loaded."""
    return pd.read_csv(cluster.visits).drop_duplicates(["patient_id", "visit_date"])
