"""Steps that several cases take on a lab.Cluster."""

import datetime
import hashlib
import json
import os
import shutil
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from lab import TMP, Cluster, write

COUNT = "SELECT COUNT(*) FROM visits"
DAY = "2026-01-01"
# With two shards, these neighbours belong to shard 1 and shard 0.
DAY_OF_SHARD_1, DAY_OF_SHARD_0 = "2025-12-17", "2025-12-18"


def until(test: Callable[[], Any], seconds: float = 60) -> Any:
    """The first true result of test, or its last false one."""
    deadline = time.time() + seconds
    while not (result := test()) and time.time() < deadline:
        time.sleep(0.25)
    return result


def visits(cluster: Cluster, first: str = DAY, last: str = DAY, **schema: Any) -> None:
    """Creates and loads a dataset, by default with a cap of rho 1."""
    cluster.create(
        "visits", {"age": {"type": "integer", "min": 0, "max": 110}}, **{"cap": {"rho": 1}, **schema}
    )
    start, end = (datetime.date.fromisoformat(day) for day in (first, last))
    rows = "".join(f"{n + 1},{start + datetime.timedelta(n)},30\n" for n in range((end - start).days + 1))
    file = write("visits.csv", "patient_id,visit_date,age\n" + rows)
    cluster.cli("load", "visits", file, "--from", first, "--to", last)


def healthy(cluster: Cluster) -> Any:
    """Waits for health, and returns the status."""
    return json.loads(cluster.cli("status", "--json", "--wait", "2m", "--retry-for", "2m").stdout)


def problems(cluster: Cluster, node: int = 0) -> str:
    code, status = cluster.http("GET", "/v1/status", node=node)
    return "; ".join(status["problems"]) if code == 200 else "no status"


def members(group: Any) -> list[int]:
    """The nodes of a group in the status, its leader first."""
    return sorted((node - 1 for node in group["wanted"]), key=lambda node: node != group["leader"] - 1)


def spend(
    cluster: Cluster, token: str, name: str, day: str = DAY, node: int = 0, seconds: float = 60
) -> tuple[int, Any]:
    """Sends a count at rho 1, again and again while the cluster is unavailable."""
    deadline = time.time() + seconds
    while True:
        reply = cluster.job(token, name, COUNT, day, day, node, wait=3, rho=1)
        if reply[0] not in (0, 503) or time.time() > deadline:
            return reply
        time.sleep(0.25)


def charged(reply: tuple[int, Any]) -> float:
    return float(reply[1]["charged"]) if reply[0] == 200 else 0


def balance(cluster: Cluster, day: str = DAY, node: int = 0) -> Any:
    path = f"/v1/datasets/visits/budget?from={day}&to={day}"

    def read() -> Any:
        code, budget = cluster.http("GET", path, node=node)
        return code == 200 and budget["blocks"]

    return until(read)[0]


def folder(cluster: Cluster, node: int, part: str = "data") -> Path:
    return cluster.dir / part / f"node{node + 1}"


def memory(cluster: Cluster, node: int) -> list[Path]:
    """The files in which a node keeps its marks in the machine's memory."""
    name = hashlib.sha256(bytes(folder(cluster, node, "config") / "mark")).hexdigest()[:32]
    return list(Path(f"/dev/shm/ration-{os.getuid()}").glob(name + "-*"))


_saved_memory: dict[Path, bytes] = {}


def copy_machine(cluster: Cluster, node: int) -> None:
    """Takes a snapshot of a stopped node's whole machine, with its marks."""
    _saved_memory.update({path: path.read_bytes() for path in memory(cluster, node)})
    for part in ("config", "data"):
        shutil.copytree(folder(cluster, node, part), TMP / "snapshot" / part)


def restore_machine(cluster: Cluster, node: int, with_memory: bool = True) -> None:
    """Without its memory the machine has booted, and waits four minutes for peers that are away."""
    for part in ("config", "data"):
        shutil.rmtree(folder(cluster, node, part))
        shutil.copytree(TMP / "snapshot" / part, folder(cluster, node, part))
    for path in memory(cluster, node):
        path.unlink()
    if with_memory:
        for path, content in _saved_memory.items():
            path.write_bytes(content)


def recovers(cluster: Cluster, token: str, node: int) -> tuple[bool, str]:
    """Whether the only shard runs a job again, and if not, what the status says once it calls it frozen."""
    deadline = time.time() + 60
    while time.time() < deadline:
        if charged(spend(cluster, token, "later", node=node, seconds=15)):
            return True, "the shard runs jobs again"
        if "frozen" in (said := problems(cluster, node)):
            return False, "every node runs, no job does, and the status says: " + said
    raise RuntimeError("neither running nor frozen: " + problems(cluster, node))
