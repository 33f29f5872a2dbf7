"""A cluster whose nodes have zones and settings of their own, and ways to watch its processes."""

import atexit
import datetime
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
    """`ration init` and `ration node` on loopback, without TLS. Settings go into each node.yaml."""

    def __init__(
        self,
        nodes: int = 3,
        shards: int = 1,
        replicas: int = 3,
        zones: int = 0,
        flags: Any = (),
        postgres: bool = False,
        **settings: Any,
    ) -> None:
        self.binary, self.dir = BIN, TMP / "cluster"
        hosts = [f"127.0.0.1:{PORT + 2 * n}" + (f"@z{n % zones}" if zones else "") for n in range(nodes)]
        init = [
            BIN,
            "init",
            "--json",
            "--dir",
            self.dir,
            "--shards",
            shards,
            "--replicas",
            replicas,
            *flags,
            *hosts,
        ]
        made = subprocess.run(list(map(str, init)), capture_output=True, text=True, check=True)
        self.admin, self.nodes = json.loads(made.stdout)["admin_token"], []
        Cluster.all.append(self)
        atexit.register(self.stop)
        for n in range(nodes):
            config, url = self.dir / "config" / f"node{n + 1}", f"http://127.0.0.1:{PORT + 2 * n}"
            said = dict(line.split(": ", 1) for line in (config / "node.yaml").read_text().splitlines())
            said = {name: value for name, value in said.items() if not name.startswith("tls_")}
            said.update(url=url, data_dir=self.dir / "data" / f"node{n + 1}", **settings)
            if postgres:
                said["postgres_listen"] = f"127.0.0.1:{PORT + 2 * nodes + n}"
            said["data_dir"].mkdir(parents=True)
            (config / "node.yaml").write_text("".join(f"{name}: {value}\n" for name, value in said.items()))
            self.nodes.append(
                {
                    "url": url,
                    "pid": 0,
                    "command": [BIN, "node", "--config", config],
                    "postgres": PORT + 2 * nodes + n,
                }
            )
            self.start(n)
        self.cli("status", "--wait", "3m")

    def briefly(self, *args: Any, token: str = "", timeout: float = 300) -> subprocess.CompletedProcess[str]:
        """Runs a command with its default patience."""
        return subprocess.run(
            [BIN, *map(str, args)], capture_output=True, text=True, env=self.env(token), timeout=timeout
        )

    def log(self, node: int) -> str:
        return (TMP / f"restarted{node}.log").read_text()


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


def synthetic_visits(cluster: Cluster, first: str, days: int, rows: int, unlock: str = "paced") -> None:
    """Loads `ration synth`'s visits under its own schema, whose cap is an epsilon of 10."""
    file, schema = TMP / "synthetic.csv", TMP / "synthetic.yaml"
    synth = [BIN, "synth", "--from", first, "--days", days, "--rows", rows, "--out", file, "--schema", schema]
    subprocess.run(list(map(str, synth)), check=True, capture_output=True)
    schema.write_text(schema.read_text().replace("unlock: paced", "unlock: " + unlock))
    cluster.cli("dataset", "create", schema)
    cluster.cli(
        "load",
        "visits",
        file,
        "--from",
        first,
        "--to",
        datetime.date.fromisoformat(first) + datetime.timedelta(days - 1),
    )
    cluster.cli("status", "--wait", "2m")


def slow_cohort(variant: int, selects: int = 16, series: int = 2000) -> str:
    """Joins each visit to every number of a series, in each of several SELECTs."""
    return " UNION ALL ".join(
        f"SELECT COUNT(DISTINCT patient_id) FROM visits JOIN generate_series(1, {series}) g(n) "
        f"ON (age * n + wait_minutes) % 97 = {selects * variant + part}"
        for part in range(selects)
    )


CODES = [f"C{n:05d}" for n in range(74_000)]
FIRST_DAY, LAST_DAY = datetime.date(2024, 1, 1), datetime.date(2026, 12, 31)
_links = threading.local()


def three_years_of_codes(cluster: Cluster) -> None:
    """Creates a dataset with a cap of rho 1 that unlocks gradually, and as many codes as ICD-10-CM. It has
    two rows.
    """
    cluster.create("visits", {"code": {"type": "category", "values": CODES}}, cap={"rho": 1}, unlock="paced")
    rows = write("rows.csv", f"patient_id,visit_date,code\n1,{FIRST_DAY},C00001\n1,{LAST_DAY},C00001\n")
    cluster.cli("load", "visits", rows, "--from", FIRST_DAY, "--to", LAST_DAY, "--allow-empty-days")


def count_codes(
    cluster: Cluster, token: str, number: int, codes: int, first: Any, last: Any, rho: float
) -> int:
    """Sends a count of some random codes on this thread's own connection, and returns the status."""
    listed = ", ".join(f"'{code}'" for code in random.Random(number).sample(CODES, codes))
    body = {
        "sql": f"SELECT COUNT(*) FROM visits WHERE code IN ({listed})",
        "from": str(first),
        "to": str(last),
        "rho": rho,
    }
    if not hasattr(_links, "link"):
        _links.link = http.client.HTTPConnection(
            cluster.nodes[number % len(cluster.nodes)]["url"].removeprefix("http://"), timeout=20
        )
    try:
        _links.link.request(
            "PUT", f"/v1/jobs/codes{number}", json.dumps(body), {"Authorization": "Bearer " + token}
        )
        reply = _links.link.getresponse()
        reply.read()
    except OSError:
        _links.link.close()
        return 0
    return reply.status
