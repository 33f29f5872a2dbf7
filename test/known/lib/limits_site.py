"""A cluster with a vault whose nodes have a stated memory, and ways to watch its processes."""

import atexit
import http.client
import json
import random
import re
import subprocess
import threading
import time
from pathlib import Path
from typing import Any

from lab import BIN, PORT, TMP, Cluster, write


class Site(Cluster):
    """`ration init` and `ration node` on loopback, with a vault in a folder. Settings go into each
    node.yaml."""

    def __init__(
        self,
        nodes: int = 3,
        shards: int = 1,
        replicas: int = 3,
        cores: int = 0,
        vault: str = "",
        **settings: Any,
    ) -> None:
        self.binary, self.dir = BIN, TMP / "cluster"
        (TMP / "vault").mkdir(exist_ok=True)
        hosts = [f"127.0.0.1:{PORT + 2 * n}" for n in range(nodes)]
        init = [BIN, "init", "--json", "--dir", self.dir, "--shards", shards, "--replicas", replicas]
        init += ["--vault", vault or f"file://{TMP}/vault", *hosts]
        made = subprocess.run(list(map(str, init)), capture_output=True, text=True)
        if made.returncode:
            raise RuntimeError(made.stderr)
        self.admin, self.nodes = json.loads(made.stdout)["admin_token"], []
        Cluster.all.append(self)
        atexit.register(self.stop)
        for n in range(nodes):
            config, url = self.dir / "config" / f"node{n + 1}", f"http://127.0.0.1:{PORT + 2 * n}"
            said = dict(line.split(": ", 1) for line in (config / "node.yaml").read_text().splitlines())
            said = {name: value for name, value in said.items() if not name.startswith("tls_")}
            postgres = PORT + 2 * nodes + n
            said.update(
                url=url,
                data_dir=self.dir / "data" / f"node{n + 1}",
                postgres_listen=f"127.0.0.1:{postgres}",
                **settings,
            )
            said["data_dir"].mkdir(parents=True)
            (config / "node.yaml").write_text("".join(f"{name}: {value}\n" for name, value in said.items()))
            command = [BIN, "node", "--config", str(config)] + (["--cores", str(cores)] if cores else [])
            self.nodes.append({"url": url, "pid": 0, "command": command, "postgres": postgres})
            self.start(n)
        self.cli("status", "--wait", "3m")

    def log(self, node: int) -> str:
        return (TMP / f"restarted{node}.log").read_text()

    def small_visits(self, **schema: Any) -> None:
        """A week of a few visits, under a cap that is never reached."""
        columns = {
            "age": {"type": "integer", "min": 0, "max": 110},
            "sex": {"type": "category", "values": ["F", "M"]},
        }
        self.create("visits", columns, **schema)
        rows = "".join(f"{n},2026-12-0{1 + n % 7},{n % 90},{'FM'[n % 2]}\n" for n in range(1, 701))
        self.cli(
            "load",
            "visits",
            write("rows.csv", "patient_id,visit_date,age,sex\n" + rows),
            "--from",
            "2026-12-01",
            "--to",
            "2026-12-07",
        )

    def analyst(self, name: str) -> str:
        return self.user(name)


def mib(cluster: Cluster, node: int, field: str = "RssAnon") -> int:
    """A node's own resident memory, or 0 if it has ended."""
    try:
        found = re.search(
            field + r":\s+(\d+)", Path(f"/proc/{cluster.nodes[node]['pid']}/status").read_text()
        )
    except OSError:
        return 0
    return int(found[1]) >> 10 if found else 0


class MemoryCap:
    """Kills each node that passes a size, as the kernel of a machine with that much memory would."""

    def __init__(self, cluster: Cluster, most_mib: int) -> None:
        self.cluster, self.most_mib, self.peak, self.killed = cluster, most_mib, 0, []
        threading.Thread(target=self._watch, daemon=True).start()

    def _watch(self) -> None:
        while True:
            for node in range(len(self.cluster.nodes)):
                size = mib(self.cluster, node)
                self.peak = max(self.peak, size)
                if size > self.most_mib:
                    self.killed.append(node)
                    self.cluster.kill(node)
            time.sleep(0.02)


_links = threading.local()


def call(
    cluster: Cluster, method: str, path: str, token: str, body: Any = None, node: int = 0, timeout: float = 60
) -> tuple[int, Any]:
    """A request on this thread's own connection. The status is 0 where no reply came."""
    links = _links.__dict__.setdefault("links", {})
    url = cluster.nodes[node]["url"]
    link = links.get(url) or links.setdefault(
        url, http.client.HTTPConnection(url.removeprefix("http://"), timeout=timeout)
    )
    link.timeout = timeout
    if link.sock:
        link.sock.settimeout(timeout)
    try:
        text = (
            body if body is None or isinstance(body, bytes) else json.dumps(body, ensure_ascii=False).encode()
        )
        link.request(method, path, text, {"Authorization": "Bearer " + token})
        reply = link.getresponse()
        text = reply.read()
    except (OSError, http.client.HTTPException):
        link.close()
        return 0, None
    try:
        return reply.status, json.loads(text)
    except ValueError:
        return reply.status, text.decode(errors="replace")


def load_health(site: Site, patients: int, unlock: str = "immediate") -> None:
    """Three years of `ration synth health`, under a cap that is never reached."""
    folder = TMP / "health"
    synth = [
        BIN,
        "synth",
        "health",
        "--from",
        "2024-01-01",
        "--days",
        "1096",
        "--patients",
        str(patients),
        "--out",
        str(folder),
    ]
    subprocess.run(synth, check=True, capture_output=True)
    schema = folder / "health.yaml"
    schema.write_text(
        re.sub(r"cap: .*\nunlock: paced", "cap: {rho: 1000000}\nunlock: " + unlock, schema.read_text())
    )
    site.cli("dataset", "create", schema)
    site.cli("load", "health", folder, "--from", "2024-01-01", "--to", "2026-12-31")
    site.cli("status", "--wait", "2m")


def remark(size: int, seed: int = 0, letters: str = "ABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789 ") -> str:
    """A comment in SQL, which stands for a long list of codes."""
    return "/* " + "".join(random.Random(seed).choices(letters, k=size)) + " */"


def save_long_views(site: Site, token: str, size: int, **how: Any) -> str:
    """Saves five views of visits, each of which reads the one before, and returns the name of the last."""
    source = "visits"
    for n in range(5):
        status, reply = call(
            site,
            "PUT",
            f"/v1/jobs/view{n}?wait=30",
            token,
            {"sql": f"CREATE VIEW v{n} AS SELECT * {remark(size, n, **how)} FROM {source}"},
        )
        if status != 200:
            raise RuntimeError(f"CREATE VIEW got {status}: {reply}")
        source = f"v{n}"
    return source


def load_omop(site: Site, patients: int) -> None:
    """Five years of `ration synth omop`, under the drafted limits and a cap that is never reached."""
    folder = TMP / "cdm"
    synth = [
        BIN,
        "synth",
        "omop",
        "--from",
        "2022-01-01",
        "--days",
        "1826",
        "--patients",
        str(patients),
        "--out",
        str(folder),
    ]
    subprocess.run(synth, check=True, capture_output=True)
    draft = subprocess.run(
        [BIN, "dataset", "draft", "--omop", str(folder)], check=True, capture_output=True, text=True
    ).stdout
    schema = folder / "schema.yaml"
    schema.write_text(re.sub(r"cap: .*\nunlock: paced", "cap: {rho: 1000000}\nunlock: immediate", draft))
    site.cli("dataset", "create", schema)
    site.cli("load", "omop", folder, "--from", "2022-01-01", "--to", "2026-12-31")
    site.cli("status", "--wait", "2m")
