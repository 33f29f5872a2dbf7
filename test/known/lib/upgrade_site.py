"""A cluster made by `ration init`, with its default settings, whose nodes may run different releases."""

import atexit
import datetime
import json
import os
import re
import signal
import ssl
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

from lab import BIN, PORT, TMP, exchange, spawn, write

PREVIOUS = os.environ.get("RATION_PREVIOUS_BIN", "")


def days(first: str, count: int) -> list[str]:
    start = datetime.date.fromisoformat(first)
    return [str(start + datetime.timedelta(n)) for n in range(count)]


def until(test: Any, seconds: float = 60) -> Any:
    deadline = time.time() + seconds
    while not (result := test()) and time.time() < deadline:
        time.sleep(0.25)
    return result


class Site:
    """Nodes are numbered from 1, as in the product. Only data_dir is changed in node.yaml."""

    def __init__(
        self,
        binary: str = BIN,
        nodes: int = 3,
        *flags: Any,
        zones: str = "",
        port: int = PORT,
        name: str = "site",
    ) -> None:
        self.binary, self.port, self.dir = binary, port, TMP / name
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.ids = list(range(1, nodes + 1))
        hosts = [self.host(n) + (f"@{zones[n - 1]}" if zones else "") for n in self.ids]
        said = subprocess.run(
            [binary, "init", "--dir", self.dir, *hosts, *map(str, flags)],
            capture_output=True,
            text=True,
            check=True,
        ).stdout
        self.admin = re.findall(r"RATION_TOKEN=(\S+)", said)[0]
        self.trust()
        atexit.register(self.kill_all)
        for n in self.ids:
            self.install(n)
            self.start(n)

    def trust(self) -> None:
        context = ssl.create_default_context(cafile=self.dir / "client-ca.pem")
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        self.opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )

    def host(self, n: int) -> str:
        return f"127.0.0.1:{self.port + 3 * (n - 1)}"

    def config(self, n: int) -> Path:
        return self.dir / "config" / f"node{n}"

    def data(self, n: int) -> Path:
        return TMP / (self.dir.name + "-data") / f"node{n}"

    def log(self, n: int) -> str:
        return (TMP / f"{self.dir.name}{n}.log").read_text()

    def install(self, n: int) -> None:
        self.data(n).mkdir(parents=True, exist_ok=True)
        self.set(n, "data_dir", self.data(n))

    def set(self, n: int, name: str, value: Any) -> None:
        file = self.config(n) / "node.yaml"
        file.write_text(re.sub(rf"(?m)^{name}:.*\n", "", file.read_text()) + f"{name}: {value}\n")

    def start(self, n: int, binary: str = "") -> None:
        self.processes[n] = spawn(
            [binary or self.binary, "node", "--config", self.config(n)], f"{self.dir.name}{n}.log"
        )

    def stop(self, n: int, how: int = signal.SIGTERM) -> None:
        process = self.processes.pop(n)
        process.send_signal(how)
        process.wait(60)

    def kill_all(self) -> None:
        for process in self.processes.values():
            process.kill()
        for n in list(self.processes):
            self.processes.pop(n).wait(60)

    def cold_upgrade(self, binary: str = BIN) -> None:
        for process in self.processes.values():
            process.terminate()
        for n in list(self.processes):
            self.processes.pop(n).wait(60)
        self.binary = binary
        for n in self.ids:
            self.start(n)

    def cli(
        self, *args: Any, token: str = "", check: bool = True, binary: str = "", timeout: float = 300
    ) -> subprocess.CompletedProcess[str]:
        env = {
            **os.environ,
            "RATION_URL": ",".join("https://" + self.host(n) for n in self.ids),
            "RATION_TOKEN": token or self.admin,
            "RATION_CA": str(self.dir / "client-ca.pem"),
        }
        done = subprocess.run(
            [binary or self.binary, *map(str, args)], capture_output=True, text=True, env=env, timeout=timeout
        )
        if check and done.returncode:
            raise RuntimeError(
                f"ration {' '.join(map(str, args))} failed: {done.stdout[-1500:]} {done.stderr[-1500:]}"
            )
        return done

    def healthy(self, wait: str = "2m") -> Any:
        return json.loads(self.cli("status", "--json", "--wait", wait, "--retry-for", wait).stdout)

    def problems(self, node: int = 0) -> str:
        code, status = self.http("GET", "/v1/status", node=node)
        return "; ".join(status["problems"]) if code == 200 else f"no status ({code} {status})"

    def user(self, name: str, role: str = "analyst") -> str:
        return str(
            json.loads(self.cli("user", "add", name, "--role", role, "--json", "--retry-for", "1m").stdout)[
                "token"
            ]
        )

    def create(self, schema: dict[str, Any]) -> None:
        self.cli(
            "dataset", "create", write(schema["name"] + ".yaml", json.dumps(schema)), "--retry-for", "1m"
        )

    def load(
        self, dataset: str, header: str, rows: Any, first: str, last: str, *flags: Any, **more: Any
    ) -> subprocess.CompletedProcess[str]:
        file = write(
            f"rows-{time.time_ns()}.csv",
            header + "\n" + "".join(",".join(map(str, row)) + "\n" for row in rows),
        )
        try:
            return self.cli(
                "load", dataset, file, "--from", first, "--to", last, "--retry-for", "1m", *flags, **more
            )
        finally:
            file.unlink()

    def http(
        self, method: str, path: str, token: str = "", body: Any = None, node: int = 0, timeout: float = 30
    ) -> tuple[int, Any]:
        url = "https://" + self.host(node or min(self.processes)) + path
        return exchange(self.opener, method, url, token or self.admin, body, timeout)

    def job(
        self,
        name: str,
        sql: str,
        first: str,
        last: str,
        token: str = "",
        node: int = 0,
        wait: int = 10,
        seconds: float = 60,
        **more: Any,
    ) -> tuple[int, Any]:
        """Sends a job, and again for some seconds while its outcome is unknown."""
        body, deadline = (
            {"sql": sql, "from": first, "to": last, "reuse": False, **more},
            time.time() + seconds,
        )
        while (reply := self.http("PUT", f"/v1/jobs/{name}?wait={wait}", token, body, node, wait + 15))[
            0
        ] in (0, 429, 503) and time.time() < deadline:
            time.sleep(0.25)
        return reply

    def exact(self, sql: str, first: str, last: str, rho: float = 500, **more: Any) -> Any:
        """The rows of an answer whose noise is nil."""
        code, reply = self.job(f"exact-{time.time_ns()}", sql, first, last, rho=rho, **more)
        if code != 200:
            raise RuntimeError(f"{sql}: {code} {reply}")
        return reply["rows"]


def schema(columns: dict[str, Any], **unit: Any) -> dict[str, Any]:
    """A dataset whose cap is so large that answers can be exact."""
    return {
        "name": "visits",
        "cap": {"rho": 1000000},
        "unlock": "immediate",
        "unit": {"column": "patient_id", "rows_per_day": 1, "protect": "day", **unit},
        "day": {"column": "visit_date", "zone": "UTC"},
        "columns": columns,
    }
