"""A cluster from `ration init`, with a proxy on every link, and the faults that can be aimed at it.

It uses 100 ports from its first: 3 for each node, one for each MinIO, and one for each link.
"""

import asyncio
import contextlib
import ctypes
import hashlib
import http.client
import json
import multiprocessing
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import time
from pathlib import Path

KEYS = {"AWS_ACCESS_KEY_ID": "record", "AWS_SECRET_ACCESS_KEY": "record-secret"}
OPEN, HELD, RESET, SLOW = 0, 1, 2, 3
ENDS = 12  # nodes are 0 to 7, and stores 8 to 10
STORE = 8


def _die_with_parent():
    ctypes.CDLL(None).prctl(1, signal.SIGKILL)


class Links:
    """mode[a, b] acts on the bytes that go from a to b, whoever made the connection."""

    def __init__(self, targets, first_port):
        self.mode = multiprocessing.RawArray("b", ENDS * ENDS)
        self.ports = {link: first_port + n for n, link in enumerate(targets)}
        sockets = {
            link: socket.create_server(("127.0.0.1", port), backlog=512) for link, port in self.ports.items()
        }
        self.process = multiprocessing.get_context("fork").Process(
            target=lambda: (_die_with_parent(), asyncio.run(self._serve(sockets, targets))), daemon=True
        )
        self.process.start()
        for each in sockets.values():
            each.close()

    def set(self, pairs, mode):
        for a, b in pairs:
            self.mode[a * ENDS + b] = mode

    async def _serve(self, sockets, targets):
        for link, each in sockets.items():
            await asyncio.start_server(
                lambda r, w, link=link: self._join(link, targets[link], r, w), sock=each
            )
        await asyncio.Event().wait()

    async def _pass(self, a, b):
        while self.mode[a * ENDS + b] == HELD:
            await asyncio.sleep(0.05)
        if self.mode[a * ENDS + b] == RESET:
            raise OSError("reset")
        if self.mode[a * ENDS + b] == SLOW:
            await asyncio.sleep(0.15)

    async def _join(self, link, port, near_r, near_w):
        a, b = link
        with contextlib.closing(near_w), contextlib.suppress(OSError):
            await self._pass(a, b)
            await self._pass(b, a)
            far_r, far_w = await asyncio.open_connection("127.0.0.1", port)
            await asyncio.gather(self._copy(a, b, near_r, far_w), self._copy(b, a, far_r, near_w))

    async def _copy(self, a, b, reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(1 << 20):
                if self.mode[a * ENDS + b]:
                    await self._pass(a, b)
                writer.write(data)
                await writer.drain()
            await self._pass(a, b)


def private_mounts():
    """Mounts then end with this process. It needs root. Call it before any thread starts."""
    if ctypes.CDLL(None, use_errno=True).unshare(0x20000):
        raise OSError("power cuts need root")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)


class Disk:
    """ext4 in a file, which gets only what was synced."""

    def __init__(self, folder):
        self.folder, self.image = folder, folder.with_suffix(".image")
        subprocess.run(["truncate", "--size=6G", self.image], check=True)
        subprocess.run(["mkfs.ext4", "-q", "-E", "lazy_journal_init", self.image], check=True)
        self.mount()

    def mount(self):
        subprocess.run(
            ["mount", "-o", "loop,commit=3600,noauto_da_alloc,noinit_itable", self.image, self.folder],
            check=True,
        )

    def cut(self):
        written = self.image.with_suffix(".written")
        subprocess.run(["cp", "--sparse=always", self.image, written], check=True)
        subprocess.run(["umount", self.folder], check=True)
        written.replace(self.image)
        self.mount()


def request(port, method, path, token="", body=None, timeout=6):
    """The status is 0 if no reply came."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    try:
        connection.request(
            method, path, body and json.dumps(body), {"Authorization": f"Bearer {token}"} if token else {}
        )
        reply = connection.getresponse()
        return reply.status, reply.read().decode()
    except (OSError, http.client.HTTPException):
        return 0, ""
    finally:
        connection.close()


class Site:
    """Nodes are numbered from 0 here, and from 1 in the product."""

    def __init__(
        self,
        binary,
        folder,
        port,
        nodes=6,
        shards=4,
        replicas=None,
        stores=3,
        power=False,
        minio=True,
        settings="",
    ):
        self.binary, self.folder, self.port, self.n, self.shards = binary, Path(folder), port, nodes, shards
        self.replicas, self.store_count, self.power, self.minio, self.settings = (
            replicas,
            stores,
            power,
            minio,
            settings,
        )
        self.processes, self.disks, self.admin, self.status = {}, {}, "", {}
        self.all = list(range(nodes))
        self.stores = [STORE + s for s in range(stores)] if minio else []
        targets = {(a, b): self.http(b) + 1 for a in self.all for b in self.all if a != b}
        targets |= {(a, s): port + 22 + s - STORE for a in self.all for s in self.stores}
        self.links = Links(targets, port + 26)

    def http(self, node):
        return self.port + 3 * node

    def postgres(self, node):
        return self.http(node) + 2

    def machine(self, node):
        return self.folder / f"m{node + 1}"

    def config(self, node):
        return self.machine(node) / "config"

    def data(self, node):
        return self.machine(node) / "data"

    def store_folder(self, store):
        return self.folder / f"store{store}"

    def spawn(self, name, command, log, **environment):
        with (self.folder / log).open("ab") as out:
            self.processes[name] = subprocess.Popen(
                [str(w) for w in command],
                stdout=out,
                stderr=out,
                env=os.environ | {"GOMAXPROCS": "2"} | environment,
            )

    def start_store(self, store):
        port = self.port + 22 + store - STORE
        (self.store_folder(store) / "vault").mkdir(parents=True, exist_ok=True)
        self.spawn(
            store,
            ["minio", "server", "--quiet", "--address", f"127.0.0.1:{port}", self.store_folder(store)],
            f"store{store}.log",
            MINIO_ROOT_USER=KEYS["AWS_ACCESS_KEY_ID"],
            MINIO_ROOT_PASSWORD=KEYS["AWS_SECRET_ACCESS_KEY"],
            MINIO_BROWSER="off",
            MINIO_UPDATE="off",
        )
        deadline = time.time() + 90
        while request(port, "GET", "/minio/health/cluster")[0] != 200:
            if self.processes[store].poll() is not None or time.time() > deadline:
                raise RuntimeError("MinIO did not start")
            time.sleep(0.1)

    def found(self):
        self.folder.mkdir(parents=True, exist_ok=True)
        for store in self.stores:
            self.start_store(store)
        self.urls = [
            f"s3://vault/v?endpoint=http://127.0.0.1:{self.port + 22 + s - STORE}&region=local"
            for s in self.stores
        ]
        if not self.minio:
            self.urls = [f"file://{self.store_folder(STORE + s)}" for s in range(self.store_count)]
        self.admin = self.must(
            "init",
            "--dir",
            self.folder / "cluster",
            "--shards",
            self.shards,
            *(("--replicas", self.replicas) if self.replicas else ()),
            *([f"--vault={u}" for u in self.urls] or ["--no-vault"]),
            *(f"127.0.0.1:{self.http(n)}@zone{n % 3}" for n in self.all),
        )["admin_token"]
        for node in self.all:
            self.machine(node).mkdir()
            if self.power:
                self.disks[node] = Disk(self.machine(node))
            shutil.copytree(self.folder / "cluster/config" / f"node{node + 1}", self.config(node))
            file = self.config(node) / "node.yaml"
            kept = re.sub(r"(?m)^(data_dir|url|tls_\w+|memory_mib):.*\n", "", file.read_text())
            peers = "".join(
                f"  {p + 1}: 127.0.0.1:{self.links.ports[node, p]}\n" for p in self.all if p != node
            )
            file.write_text(
                f"{kept}data_dir: {self.data(node)}\nmemory_mib: 2048\n"
                f"url: http://127.0.0.1:{self.http(node)}\n"
                f"postgres_listen: 127.0.0.1:{self.postgres(node)}\n{self.settings}peers:\n{peers}"
            )
            if self.stores:
                file = self.config(node) / "vault.yaml"
                text = file.read_text()
                for s in self.stores:
                    text = text.replace(
                        f"127.0.0.1:{self.port + 22 + s - STORE}&", f"127.0.0.1:{self.links.ports[node, s]}&"
                    )
                file.write_text(text)
            self.must("disk", "new", "--config", self.config(node), "--found")
            self.start(node)
        if problems := self.await_health(120):
            raise RuntimeError(f"the cluster did not form: {problems}")
        return self

    def start(self, node):
        if node in self.disks:
            subprocess.run(["sync", "--file-system", self.machine(node)], check=True)
        self.spawn(node, [self.binary, "node", "--config", self.config(node)], f"node{node + 1}.log")

    def kill(self, names, how=signal.SIGKILL):
        ending = [self.processes.pop(name) for name in names if name in self.processes]
        for process in ending:
            process.send_signal(how)
        for process in ending:
            process.wait()

    def signal(self, name, number):
        self.processes[name].send_signal(number)

    def reboot(self, node):
        """Empties a stopped machine's memory."""
        for name in ("mark", "mark.catalog"):
            prefix = hashlib.sha256(bytes(self.config(node) / name)).hexdigest()[:32]
            for mark in Path(f"/dev/shm/ration-{os.getuid()}").glob(prefix + "*"):
                mark.unlink(missing_ok=True)  # any node that starts may delete it too

    def cut_power(self, node):
        self.disks[node].cut()
        self.reboot(node)

    def empty(self, node):
        shutil.rmtree(self.data(node), ignore_errors=True)
        for mark in self.config(node).glob("mark*"):
            mark.unlink()
        self.reboot(node)

    def snapshot(self, node):
        self.signal(node, signal.SIGSTOP)
        os.waitpid(self.processes[node].pid, os.WUNTRACED)
        for part in (self.data(node), self.config(node)):
            shutil.copytree(part, part.with_suffix(".old"))
        self.signal(node, signal.SIGCONT)

    def roll_back(self, node):
        for part in (self.data(node), self.config(node)):
            shutil.rmtree(part)
            part.with_suffix(".old").rename(part)
        self.reboot(node)

    def between(self, side):
        return [(a, b) for a in self.all for b in self.all if (a in side) != (b in side)]

    def to_stores(self, nodes=None, stores=None):
        return [p for a in nodes or self.all for s in stores or self.stores for p in ((a, s), (s, a))]

    def close(self):
        self.kill(list(self.processes))
        self.links.process.kill()
        for node in self.all:
            self.reboot(node)
        for disk in self.disks.values():
            subprocess.run(["umount", disk.folder])
        self.disks = {}

    def command(self, *words, token="", timeout=300, nodes=None):
        urls = ",".join(f"http://127.0.0.1:{self.http(n)}" for n in nodes or random.sample(self.all, self.n))
        environment = (
            os.environ | KEYS | {"RATION_URL": urls, "RATION_TOKEN": token or self.admin, "GOMAXPROCS": "2"}
        )
        with subprocess.Popen(
            [self.binary, *map(str, words), "--json"],
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
            env=environment,
        ) as process:
            try:
                out, error = process.communicate(timeout=timeout)
            except subprocess.TimeoutExpired:
                process.send_signal(signal.SIGINT)
                out, error = process.communicate()
        return process.returncode, out, error

    def must(self, *words, **more):
        code, out, error = self.command(*words, **more)
        if code:
            raise RuntimeError(f"ration {words} failed: {error} {out[:300]}")
        try:
            return json.loads(out)
        except ValueError:
            return out

    def user(self, name, role="analyst"):
        return self.must("user", "add", name, "--role", role)["token"]

    def call(self, method, path, token="", body=None, node=None, timeout=6):
        return request(
            self.http(random.choice(self.all) if node is None else node),
            method,
            path,
            token or self.admin,
            body,
            timeout,
        )

    def write(self, name, text):
        (self.folder / "files").mkdir(exist_ok=True)
        (self.folder / "files" / name).write_text(text)
        return self.folder / "files" / name

    def await_health(self, seconds=180):
        """Returns the problems that are left. A busy machine's slow nodes are none."""
        deadline, problems, version, ready = time.time() + seconds, ["no status"], 0, 0.0
        while time.time() < deadline:
            since = f"?since_version={version}&waited_ms={int(1000 * (time.time() - ready))}" if ready else ""
            status, text = self.call("GET", "/v1/status" + since)
            if status == 200:
                self.status = json.loads(text)
                nodes = self.status["nodes"]
                if not ready and all(n["up"] and not n.get("not_ready") for n in nodes):
                    version, ready = max(n["catalog_version"] for n in nodes), time.time()
                problems = [p for p in self.status["problems"] if " is slow: " not in p]
                problems += [f"node {n['id']} is checking" for n in nodes if n.get("checking")]
                problems += [w for w in self.status.get("warnings") or [] if "has yet to compare" in w]
                if not problems:
                    return []
            time.sleep(0.5)
        return problems
