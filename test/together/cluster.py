"""Real nodes in three zones with a vault on MinIO, and the ways in which clients reach them."""

import contextlib
import hashlib
import http.client
import json
import os
import random
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from disks import Disk
from links import STORES, Links

NODES, SHARDS, REPLICAS, ZONES = 6, 4, 3, 3
KEYS = {"AWS_ACCESS_KEY_ID": "together", "AWS_SECRET_ACCESS_KEY": "together-secret"}
# Each status makes the nodes sync, so it takes a pause to end their slowness on a busy disk.
REST_SECONDS = 1.5


class Cluster:
    """Nodes are numbered from 0 here, and from 1 in the product. It takes 3 ports a node, and 2 more."""

    def __init__(self, binary: str, folder: Path, port: int) -> None:
        self.binary, self.folder, self.port = binary, folder, port
        self.processes: dict[Any, subprocess.Popen[bytes]] = {}
        self.disks: dict[int, Disk] = {}  # only for power cuts
        self.admin = ""
        self.has_vault = False
        self.replace_after = "10m"
        self.vault_port = port + 3 * NODES
        pairs = {(a, b): self.http_port(b) + 1 for a in range(NODES) for b in range(NODES) if a != b}
        self.stores: list[str] = []  # their URLs
        self.links = Links(pairs | {(node, to): self.vault_port for node in range(NODES) for to in STORES})

    def http_port(self, node: int) -> int:
        return self.port + 3 * node

    def postgres_port(self, node: int) -> int:
        return self.http_port(node) + 2

    def machine(self, node: int) -> Path:
        return self.folder / "machines" / f"node{node + 1}"

    def config(self, node: int) -> Path:
        return self.machine(node) / "config"

    def data(self, node: int) -> Path:
        return self.machine(node) / "data"

    def found(self, power_cuts: bool, stores: int, allowance: str | None) -> None:
        self.has_vault = stores > 0
        (self.folder / "minio/vault").mkdir(parents=True)
        address = f"127.0.0.1:{self.vault_port}"
        self._spawn(
            "minio",
            ["minio", "server", "--quiet", "--address", address, self.folder / "minio"],
            MINIO_ROOT_USER=KEYS["AWS_ACCESS_KEY_ID"],
            MINIO_ROOT_PASSWORD=KEYS["AWS_SECRET_ACCESS_KEY"],
            MINIO_BROWSER="off",
            MINIO_UPDATE="off",
        )
        while request(self.vault_port, "GET", "/minio/health/cluster")[0] != 200:
            if self.processes["minio"].poll() is not None:
                raise RuntimeError("MinIO has ended: see minio.log")
            time.sleep(0.1)
        hosts = [f"127.0.0.1:{self.http_port(node)}@zone{node % ZONES}" for node in range(NODES)]
        self.stores = [
            f"s3://vault/{store}?endpoint=http://{address}&region=local" for store in range(stores)
        ]
        self.admin = self.must(
            *("init", "--dir", self.folder / "cluster", "--shards", SHARDS, "--replicas", REPLICAS),
            *([f"--vault={url}" for url in self.stores] or ["--no-vault"]),
            *(("--allowance", allowance) if allowance else ()),
            *hosts,
        )["admin_token"]
        for node in range(NODES):
            self.machine(node).mkdir(parents=True)
            if power_cuts:
                self.disks[node] = Disk(self.machine(node))
                self.disks[node].prove()
            self._configure(node)
            self.call_disk_new(node, "--found")
            self.start(node)
        if problems := self.await_health():
            raise RuntimeError(f"the cluster did not form: {problems}")

    def _configure(self, node: int) -> None:
        shutil.move(self.folder / "cluster/config" / f"node{node + 1}", self.config(node))
        file = self.config(node) / "node.yaml"
        kept = re.sub(r"(?m)^(data_dir|replace_after|url|tls_\w+|memory_mib):.*\n", "", file.read_text())
        peers = "".join(
            f"  {peer + 1}: 127.0.0.1:{self.links.ports[node, peer]}\n"
            for peer in range(NODES)
            if peer != node
        )
        file.write_text(
            f"{kept}data_dir: {self.data(node)}\nmemory_mib: 2048\nreplace_after: {self.replace_after}\n"
            f"url: http://127.0.0.1:{self.http_port(node)}\n"
            f"postgres_listen: 127.0.0.1:{self.postgres_port(node)}\npeers:\n{peers}"
        )
        if (file := self.config(node) / "vault.yaml").exists():
            text = file.read_text()
            for url, store in zip(self.stores, STORES, strict=False):
                text = text.replace(
                    url, url.replace(f":{self.vault_port}", f":{self.links.ports[node, store]}")
                )
            file.write_text(text)

    def store_folder(self, store: int) -> Path:
        return self.folder / "minio/vault" / str(store)

    def _spawn(self, name: Any, command: list[Any], **environment: str) -> None:
        log = self.folder / (f"node{name + 1}.log" if isinstance(name, int) else f"{name}.log")
        with log.open("ab") as out:
            self.processes[name] = subprocess.Popen(
                command, stdout=out, stderr=out, env=os.environ | {"GOMAXPROCS": "2"} | environment
            )

    def start(self, node: int) -> None:
        if node in self.disks:
            self.disks[node].sync()  # what this program has put there
        self._spawn(node, [self.binary, "node", "--config", self.config(node)])

    def call_disk_new(self, node: int, *flags: str) -> None:
        self.must("disk", "new", "--config", self.config(node), *flags)

    def kill(self, nodes: list[Any]) -> None:
        ending = [self.processes.pop(node) for node in nodes]
        for process in ending:
            process.kill()
        for process in ending:
            process.wait()

    def cut_power(self, node: int) -> None:
        """Boots a killed node's machine with only what it had synced."""
        self.disks[node].cut_power()
        self._forget(node)

    def empty(self, node: int) -> None:
        """Gives a stopped node a new machine."""
        shutil.rmtree(self.data(node))
        for mark in self.config(node).glob("mark*"):
            mark.unlink()
        self._forget(node)

    @contextlib.contextmanager
    def paused(self, name: Any) -> Iterator[None]:
        self.processes[name].send_signal(signal.SIGSTOP)
        os.waitpid(self.processes[name].pid, os.WUNTRACED)
        yield
        self.processes[name].send_signal(signal.SIGCONT)

    def back_up(self, node: int) -> None:
        """Takes a snapshot of a running node's disks."""
        with self.paused(node):
            for part in (self.data(node), self.config(node)):
                shutil.copytree(part, part.with_suffix(".old"))

    def roll_back(self, node: int) -> None:
        """Boots a stopped node's machine from its snapshot."""
        for part in (self.data(node), self.config(node)):
            shutil.rmtree(part)
            part.with_suffix(".old").rename(part)
        self._forget(node)

    def _forget(self, node: int) -> None:
        for name in ("mark", "mark.catalog"):
            prefix = hashlib.sha256(bytes(self.config(node) / name)).hexdigest()[:32]
            for mark in Path(f"/dev/shm/ration-{os.getuid()}").glob(prefix + "*"):
                mark.unlink(missing_ok=True)  # any node that starts may delete it too

    def close(self) -> None:
        self.kill(list(self.processes))
        self.links.close()
        for node in range(NODES):
            self._forget(node)
        for disk in self.disks.values():
            disk.unmount()

    def command(self, *words: Any, token: str = "", interrupt_after: float = 600) -> tuple[int, str, str]:
        """Runs the ration command, and presses Ctrl-C if it lasts long enough."""
        urls = [f"http://127.0.0.1:{self.http_port(node)}" for node in random.sample(range(NODES), NODES)]
        settings = {"RATION_URL": ",".join(urls), "RATION_TOKEN": token or self.admin, "GOMAXPROCS": "2"}
        with subprocess.Popen(
            [self.binary, *map(str, words), "--json"],
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
            env=os.environ | KEYS | settings,
        ) as process:
            try:
                out, error = process.communicate(timeout=interrupt_after)
            except subprocess.TimeoutExpired:
                process.send_signal(signal.SIGINT)
                out, error = process.communicate()
        return process.returncode, out, error

    def must(self, *words: Any) -> Any:
        code, out, error = self.command(*words)
        if code:
            raise RuntimeError(f"ration {words} failed: {error}")
        return json.loads(out)

    def request(self, method: str, path: str, token: str, body: Any = None) -> tuple[int, str]:
        """Asks any node, dead or alive."""
        return request(self.http_port(random.randrange(NODES)), method, path, token, body)

    def await_health(self, seconds: float = 300, excused: tuple[str, ...] = ()) -> list[str]:
        """Waits as `ration status --wait` does. Returns the problems that are left, and not excused."""
        deadline, problems = time.time() + seconds, ["no node gave a status"]
        version, ready = 0, 0.0  # as of the first status in which every node was ready
        while time.time() < deadline:
            since = f"?since_version={version}&waited_ms={int(1000 * (time.time() - ready))}" if ready else ""
            status, text = self.request("GET", "/v1/status" + since, self.admin)
            if status == 200:
                self.status = json.loads(text)
                needed = [n for n in self.status["nodes"] if n["state"] != "lost"]
                if not ready and all(n["up"] and not n.get("not_ready") for n in needed):
                    version, ready = max(n["catalog_version"] for n in self.status["nodes"]), time.time()
                checking = [f"node {n['id']} is checking" for n in self.status["nodes"] if n.get("checking")]
                checking += [w for w in self.status.get("warnings") or [] if "has yet to compare" in w]
                problems = [p for p in self.status["problems"] if not any(words in p for words in excused)]
                if not (problems := problems + checking):
                    return []
            time.sleep(REST_SECONDS if " is slow: " in str(problems) else 0.2)
        return problems


def request(port: int, method: str, path: str, token: str = "", body: Any = None) -> tuple[int, str]:
    """The status is 0 if no reply came."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=4)
    try:
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        connection.request(method, path, body and json.dumps(body), headers)
        reply = connection.getresponse()
        return reply.status, reply.read().decode()
    except (OSError, http.client.HTTPException):
        return 0, ""
    finally:
        connection.close()
