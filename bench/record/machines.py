"""Twelve nodes in three zones, with twelve shards, a vault on MinIO, and disks that can lose their power.

Nodes are numbered from 1, as in the product. It takes 350 ports from its first.
"""

import ctypes
import gzip
import hashlib
import http.client
import json
import os
import random
import re
import shutil
import signal
import struct
import subprocess
import threading
import time
from pathlib import Path
from typing import Any

from disks import Disk
from wires import Wires

FIRST_NODES, SLOTS, SHARDS, VAULT = 12, 16, 12, 0
KEYS = {"AWS_ACCESS_KEY_ID": "record", "AWS_SECRET_ACCESS_KEY": "record-secret"}


def request(port: int, method: str, path: str, token: str = "", body: Any = None) -> tuple[int, str]:
    """The status is 0 if no reply came."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=20 if "/status" in path else 6)
    try:
        connection.request(method, path, body and json.dumps(body), {"Authorization": f"Bearer {token}"})
        reply = connection.getresponse()
        data = reply.read()
        is_profile = data.startswith(b"\x1f\x8b")
        return reply.status, gzip.decompress(data).decode("latin-1") if is_profile else data.decode()
    except (OSError, http.client.HTTPException):
        return 0, ""
    finally:
        connection.close()


def _vdso(pid: int | str) -> tuple[int, int]:
    line = next(line for line in Path(f"/proc/{pid}/maps").read_text().splitlines() if "[vdso]" in line)
    first, last = line.split()[0].split("-")
    return int(first, 16), int(last, 16)


def set_clock(process: subprocess.Popen[bytes], seconds: int) -> None:
    """Shifts one child's wall clock, in its own copy of the kernel's clock_gettime. For x86-64 Linux."""
    entry = ctypes.cast(ctypes.CDLL("linux-vdso.so.1")["__vdso_clock_gettime"], ctypes.c_void_p).value or 0
    first, last = _vdso("self")
    stub, prologue = last - 64, ctypes.string_at(entry, 6)
    if prologue != b"\x55\x48\x89\xe5\x41\x57" or any(ctypes.string_at(stub, 64)):
        raise RuntimeError("this kernel's clock_gettime has another form: give --without clocks")
    # The wall clock makes the system call, and adds the seconds. Any other clock goes on as before.
    code = b"\x85\xff\x75\x0f\xb8\xe4\x00\x00\x00\x0f\x05\x48\x81\x06" + struct.pack("<i", seconds) + b"\xc3"
    code += prologue + b"\xe9"
    code += struct.pack("<i", entry + len(prologue) - (stub + len(code) + 4))
    process.send_signal(signal.SIGSTOP)
    time.sleep(0.05)
    try:
        shift = _vdso(process.pid)[0] - first
        with open(f"/proc/{process.pid}/mem", "r+b", buffering=0) as memory:
            os.pwrite(memory.fileno(), code, stub + shift)
            os.pwrite(memory.fileno(), b"\xe9" + struct.pack("<i", stub - entry - 5), entry + shift)
    finally:
        process.send_signal(signal.SIGCONT)


class Site:
    def __init__(self, binary: Path, folder: Path, port: int, power: bool) -> None:
        self.binary, self.folder, self.port, self.power = binary, folder, port, power
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.disks: dict[int, Disk] = {}
        self.nodes: list[int] = []  # those that clients know
        self.zones: dict[int, int] = {}
        self.lock = threading.RLock()  # held while processes are started or ended
        self.admin = self.key = ""
        slots = range(1, SLOTS + 1)
        targets = {(a, b): self.http(b) + 1 for a in slots for b in slots if a != b}
        self.wires = Wires(targets | {(a, VAULT): port for a in slots}, port + 60)

    def http(self, node: int) -> int:
        return self.port + 3 * node

    def machine(self, node: int) -> Path:
        return self.folder / f"machine{node}"

    def config(self, node: int) -> Path:
        return self.machine(node) / "config"

    def host(self, node: int) -> str:
        return f"127.0.0.1:{self.http(node)}@zone{self.zones[node]}"

    def found(self, allowance: str) -> None:
        (self.folder / "minio/vault").mkdir(parents=True)
        self.start(VAULT)
        self.zones = {node: node % 3 for node in range(1, FIRST_NODES + 1)}
        self.admin = self.must(
            *("init", "--dir", self.folder / "cluster", "--shards", SHARDS, "--replicas", 3),
            *(f"--vault=s3://vault/v?endpoint=http://127.0.0.1:{self.port}&region=local",),
            *("--allowance", allowance, *map(self.host, self.zones)),
        )["admin_token"]
        for node in self.zones:
            self.install(node, "--found")
        for node in self.zones:
            self.start(node)
        self.nodes = list(self.zones)
        self.key = self.must("status", "--wait", "3m")["cluster"]

    def install(self, node: int, *flags: str) -> None:
        self.machine(node).mkdir()
        if self.power:
            self.disks[node] = Disk(self.machine(node))
            if node == 1:
                self.disks[node].prove()
        shutil.copytree(self.folder / f"cluster/config/node{node}", self.config(node))
        file, ports = self.config(node) / "node.yaml", self.wires.ports
        ours = r"(?m)^(data_dir|url|tls_\w+|memory_mib|postgres_listen|peers):.*\n( .*\n)*"
        kept = re.sub(ours, "", file.read_text())
        peers = "".join(f"  {b}: 127.0.0.1:{port}\n" for (a, b), port in ports.items() if a == node and b)
        file.write_text(
            f"{kept}data_dir: {self.machine(node) / 'data'}\nmemory_mib: 2048\n"
            f"url: http://127.0.0.1:{self.http(node)}\npeers:\n{peers}"
        )
        file = self.config(node) / "vault.yaml"
        file.write_text(file.read_text().replace(f":{self.port}&", f":{ports[node, VAULT]}&"))
        self.must("disk", "new", "--config", self.config(node), *flags)
        if self.power:
            self.disks[node].sync()

    def start(self, node: int) -> None:
        words: list[Any] = [self.binary, "node", "--config", self.config(node)]
        settings = {"GOMAXPROCS": "2"}
        if node == VAULT:
            words = [
                "minio",
                "server",
                "--quiet",
                "--address",
                f"127.0.0.1:{self.port}",
                self.folder / "minio",
            ]
            settings |= {"MINIO_BROWSER": "off", "MINIO_UPDATE": "off"}
            settings |= dict(zip(("MINIO_ROOT_USER", "MINIO_ROOT_PASSWORD"), KEYS.values(), strict=True))
        with self.lock, (self.folder / f"node{node}.log").open("ab") as log:
            self.processes[node] = subprocess.Popen(words, stdout=log, stderr=log, env=os.environ | settings)
        while node == VAULT and request(self.port, "GET", "/minio/health/cluster")[0] not in (200, 400):
            if self.processes[node].poll() is not None:
                raise RuntimeError("MinIO has ended: see node0.log")
            time.sleep(0.1)

    def send(self, nodes: list[int], number: int) -> None:
        for node in nodes:
            if process := self.processes.get(node):
                process.send_signal(number)

    def kill(self, nodes: list[int], number: int = signal.SIGKILL) -> None:
        with self.lock:
            self.send(nodes, number)
            for process in [self.processes.pop(node) for node in nodes if node in self.processes]:
                process.wait()

    def reboot(self, node: int) -> None:
        """Empties a stopped machine's memory."""
        for name in ("mark", "mark.catalog"):
            prefix = hashlib.sha256(bytes(self.config(node) / name)).hexdigest()[:32]
            for mark in Path(f"/dev/shm/ration-{os.getuid()}").glob(prefix + "*"):
                mark.unlink(missing_ok=True)  # any node that starts may delete it too

    def empty(self, node: int) -> None:
        shutil.rmtree(self.machine(node) / "data")
        for mark in self.config(node).glob("mark*"):
            mark.unlink()
        self.reboot(node)

    def close(self) -> None:
        self.kill(list(self.processes))
        self.wires.close()
        for node in self.zones:
            self.reboot(node)
        for disk in self.disks.values():
            disk.unmount()
            disk.image.unlink()
        shutil.rmtree(self.folder / "minio", ignore_errors=True)

    def command(self, *words: Any, token: str = "") -> tuple[int, str, str]:
        urls = ",".join(
            f"http://127.0.0.1:{self.http(n)}" for n in random.sample(self.nodes, len(self.nodes))
        )
        settings = {"RATION_URL": urls, "RATION_TOKEN": token or self.admin, "GOMAXPROCS": "2"}
        line = [str(word) for word in (self.binary, *words, "--json")]
        done = subprocess.run(line, capture_output=True, text=True, env={**os.environ, **KEYS, **settings})
        return done.returncode, done.stdout, done.stderr

    def must(self, *words: Any) -> Any:
        code, out, error = self.command(*words)
        if code:
            raise RuntimeError(f"ration {words} failed: {error} {out[:1500]}")
        return json.loads(out)

    def call(
        self, method: str, path: str, token: str = "", body: Any = None, node: int = 0
    ) -> tuple[int, str]:
        return request(self.http(node or random.choice(self.nodes)), method, path, token or self.admin, body)
