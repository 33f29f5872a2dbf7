"""A cluster with a vault of one store or three, and the steps of a restore."""

import shutil
import subprocess
from pathlib import Path
from typing import Any

from lab import TMP, Cluster, write
from steps import folder, until


def store(name: str) -> Path:
    return TMP / ("store-" + name)


def run(c: Cluster, *args: Any, token: str = "", timeout: float = 200) -> subprocess.CompletedProcess[str]:
    """The command with just these words, which may fail."""
    return subprocess.run(
        [c.binary, *map(str, args)], capture_output=True, text=True, env=c.env(token), timeout=timeout
    )


def said(done: subprocess.CompletedProcess[str]) -> str:
    return ((done.stderr if done.returncode else done.stdout).strip().splitlines() or [""])[-1]


def settled(c: Cluster, seconds: float = 90) -> bool:
    """Waits until the status has no problem, but for loads that are held."""

    def test() -> bool:
        for node, each in enumerate(c.nodes):
            if each["pid"]:
                code, status = c.http("GET", "/v1/status", node=node)
                return code == 200 and not [p for p in status["problems"] if "held" not in p]
        return False

    return bool(until(test, seconds))


def attach(c: Cluster, *urls: str) -> None:
    c.cli("vault", "attach", *urls, "--dir", c.dir)
    assert settled(c)


def drill(c: Cluster, node: int = 0) -> subprocess.CompletedProcess[str]:
    return run(c, "vault", "drill", "--config", folder(c, node, "config"))


def lose_disks(c: Cluster, nodes: Any = None, start: bool = True) -> None:
    """Starts nodes again on empty disks, by default all."""
    nodes = range(len(c.nodes)) if nodes is None else nodes
    for node in nodes:
        c.signal(node, 9)
    for node in nodes:
        c.kill(node)
        shutil.rmtree(folder(c, node))
    for node in nodes if start else []:
        c.start(node)


def restore(c: Cluster, *what: Any, node: int = 0) -> subprocess.CompletedProcess[str]:
    return run(
        c, "restore", "--config", folder(c, node, "config"), *(what or ["--all"]), "--yes", "--wait", "1m"
    )


def empty(path: Path) -> None:
    """Replaces a store by an empty folder."""
    gone = path.with_name(path.name + "-gone")
    path.rename(gone)
    path.mkdir()
    shutil.rmtree(gone, ignore_errors=True)


def visits(name: str, patients: Any, day: str) -> Path:
    return write(name, "patient_id,visit_date,age\n" + "".join(f"{p},{day},30\n" for p in patients))
