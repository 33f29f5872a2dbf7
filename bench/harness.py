"""What the benchmarks share: a local cluster, synthetic visits and replays.

Settings come from the environment:
  NODES=3 SHARDS=1 REPLICAS=3 PORT=7400 ROWS=60000000
  ANALYSTS     in the traces; by default the workload's own number
  CORES=0-15   the cores that the servers and the load share
  SEED         of the traces; a new one each time by default
  VISITS       a file that `ration synth` wrote with these ROWS and seed 1
  HEALTH       for the cohort mix, a folder that `ration synth health` wrote with the days below
  HEALTH_CAP   of that dataset, such as "{epsilon: 10, delta: 1.0e-7}"; a huge one by default
  RHO=0.001    that each job offers
  EXACT=1      0 skips comparing each value with the exact one, which takes longer than the replay;
               shapes, charges, retries and the blocks' spend are always checked
  REAL_CAP=1   gives the visits the cap (10, 1e-7), all unlocked, and so its delays. It has room for
               56,000 jobs of the traces, and needs EXACT=0
  VAULT=1      gives the cluster a vault, in a folder on the same disk
  WAIT=0s      that each job offers; with a wait, a job is sent once and never retried
  CLIENTS=0    if set, this many requests are kept open, and a workload's rate need only be above the peak
  SERVER       another build of ration to measure, on this checkout's data and traces
  TOOLS        a build of ration for the data, the traces and the client, in place of this checkout's
"""

import atexit
import contextlib
import functools
import io
import itertools
import json
import os
import random
import re
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path
from typing import cast

ROOT = Path(__file__).resolve().parent.parent
FIRST_DAY, LAST_DAY, DAYS = "2024-01-01", "2027-01-04", 1100
HEALTH_FIRST_DAY, HEALTH_LAST_DAY, HEALTH_DAYS = "2017-01-01", "2026-12-31", 3652
HEALTH_TABLES = ["visits", "prescriptions", "labs"]
WARMUP_SECONDS = 2


def setting(name, default):
    return type(default)(os.environ.get(name, default))


PORT, ROWS, CORES = setting("PORT", 7400), setting("ROWS", 60_000_000), setting("CORES", "0-15")
WORK = Path(tempfile.mkdtemp())
SEED = setting("SEED", random.randrange(10**6))
seeds = itertools.count(SEED + 1)

atexit.register(shutil.rmtree, WORK)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
cast(io.TextIOWrapper, sys.stdout).reconfigure(line_buffering=True)
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def run(*command, **options):
    """Runs a command to its end, and returns what it printed."""
    return subprocess.run(
        list(map(str, command)), check=True, stdout=subprocess.PIPE, text=True, **options
    ).stdout


def pinned(*command):
    return ["taskset", "-c", CORES, *map(str, command)]


@contextlib.contextmanager
def running(command, stop=signal.SIGTERM, **options):
    process = subprocess.Popen(command, **options)
    try:
        yield process
    finally:
        process.send_signal(stop)
        process.wait()


@functools.cache
def build(package):
    """Builds the Go program in a folder of this checkout."""
    binary = WORK / Path(package).name
    run("go", "build", "-o", binary, ".", cwd=ROOT / package, env=os.environ | {"CGO_ENABLED": "0"})
    return binary


def ration():
    return os.environ.get("TOOLS") or build("cmd/ration")


def server():
    return os.environ.get("SERVER") or ration()


def synth(path, rows, days=DAYS):
    run(ration(), "synth", "--from", FIRST_DAY, "--days", days, "--rows", rows, "--seed", 1, "--out", path)
    return path


@functools.cache
def visits():
    return os.environ.get("VISITS") or synth(WORK / "visits.csv", ROWS)


@functools.cache
def health():
    """Returns the folder of the cohort mix's tables, in which a patient has about 250 rows."""
    if "HEALTH" not in os.environ:
        size = ["--days", HEALTH_DAYS, "--patients", ROWS // 250]
        run(ration(), "synth", "health", "--from", HEALTH_FIRST_DAY, *size, "--out", WORK / "health")
    return setting("HEALTH", WORK / "health")


def write_trace(spec, seed=None):
    """Writes the trace for WORKLOAD:JOBS_PER_SECOND[:SECONDS], or for several joined by +, in turn.

    The workload cohorts/SHAPE is one shape of the cohort mix.
    """
    path, elapsed = WORK / "trace.jsonl", 0
    with open(path, "w") as trace:
        for phase in spec.split("+"):
            workload, rate, seconds = [*phase.split(":"), "20"][:3]
            workload, _, shape = workload.partition("/")
            warmup = 0 if elapsed else WARMUP_SECONDS
            text = run(
                *[ration(), "trace", workload, "--rho", setting("RHO", 0.001)],
                *["--rate", rate, "--seconds", seconds, "--warmup", warmup],
                *["--analysts", setting("ANALYSTS", 0), "--seed", seed or next(seeds), "--shape", shape],
                *(["--rho", "1e-6"] if setting("REAL_CAP", 0) else []),
            )
            if elapsed:
                for job in map(json.loads, text.splitlines()[1:]):
                    print(json.dumps(job | {"at": job["at"] + elapsed}), file=trace)
            else:
                trace.write(text)
            elapsed += warmup + float(seconds)
    return path


def replay(trace, environment, rows=0, clients=None, sample=None):
    """Returns the report of `ration bench`, also when one of its checks failed."""
    options = ["--rows", rows * setting("EXACT", 1), "--timeout", "30s", "--wait", setting("WAIT", "0s")]
    options += ["--clients", setting("CLIENTS", 0) if clients is None else clients]
    options += ["--sample", sample] if sample else []
    command = pinned(ration(), "bench", trace, *options, "--json")
    report = subprocess.run(command, env=environment, stdout=subprocess.PIPE).stdout
    if not report:
        sys.exit("the replay gave no report, for the reason above")
    return json.loads(report)


def check_sample(sample):
    """Compares a sample of the cohort mix's answers with the exact ones. Returns whether all are right."""
    size = ["--from", HEALTH_FIRST_DAY, "--days", HEALTH_DAYS, "--patients", ROWS // 250]
    return subprocess.run([*map(str, [ration(), "bench", "exact", sample, *size])]).returncode == 0


def millis(wait):
    return "never" if wait is None else f"{wait:.1f}" if wait < 100 else f"{wait:.0f}"


def describe(spec, report):
    """Sums a report up in a line. Waits are in milliseconds."""
    waits, checks = report["all"], report["checks"]
    line = f"{spec} {report['answered_per_second']:.0f}/s"
    line += f" p50 {millis(waits['p50_ms'])} p99 {millis(waits['p99_ms'])} max {millis(waits['slowest_ms'])}"
    for status, jobs in report["statuses"].items():
        if status != "200":
            line += f" status {status} for {jobs / waits['jobs']:.2%}"
    if spec.startswith("flood"):
        others = report["without_busiest_analyst"]
        line += f"; others {others['answered'] / others['jobs']:.2%} answered, p99 {millis(others['p99_ms'])}"
    if "+" in spec:
        line += "; p99 by second " + " ".join(millis(second["p99_ms"]) for second in report["by_second"])
    if checks["wrong"]:
        line += f"; {checks['wrong']} WRONG: {checks['problems'][0]}"
    return line


def waits_alone(cluster, rows, gap_seconds=0.04, jobs=200):
    """Replays jobs of one week and of three years in turn, so far apart that none overlap."""
    path = write_trace(f"mix:{2 * jobs}:1")
    header, *lines = map(json.loads, path.read_text().splitlines())
    with open(path, "w") as trace:
        print(json.dumps(header | {"warmup": 20 * gap_seconds}), file=trace)
        for i, job in enumerate(lines[: 20 + jobs]):
            place = {"at": i * gap_seconds, "first": DAYS - (7, 1095)[i % 2], "last": DAYS - 1}
            print(json.dumps(job | place), file=trace)
    report = replay(path, cluster.environment, rows)
    parts = [
        f"{name} p50 {millis(waits['p50_ms'])} p99 {millis(waits['p99_ms'])}"
        for name, waits in zip(["week", "three years"], report["by_width"], strict=False)
    ]
    return f"alone: {', '.join(parts)}; {report['checks']['wrong']} wrong"


class Cluster:
    """A cluster on loopback, for the length of a with statement."""

    def __init__(self, *flags):
        self.flags = flags  # more for `ration up`

    def __enter__(self):
        self.server = server()
        self.folder = Path(tempfile.mkdtemp(dir=WORK))
        self.manifest = self.folder / "cluster.json"
        self.processes, self.datasets = contextlib.ExitStack(), set()
        manifest = self.launch(["--shards", setting("SHARDS", 1), "--replicas", setting("REPLICAS", 3)])
        self.nodes, self.token = manifest["nodes"], manifest["admin_token"]
        self.environment = os.environ | {
            "RATION_URL": ",".join(node["url"] for node in self.nodes),
            "RATION_TOKEN": self.token,
            "CLUSTER": str(self.manifest),
        }
        return self

    def launch(self, shape):
        """Starts the nodes, and returns their manifest."""
        options = ["--dir", self.folder, "--port", PORT, "--nodes", setting("NODES", 3), *shape, *self.flags]
        if setting("VAULT", 0):
            (vault := self.folder.with_suffix(".vault")).mkdir(exist_ok=True)
            options += ["--vault", vault.as_uri()]
        up = self.start([self.server, "up", *options])
        while not self.manifest.exists():
            if up.poll() is not None:
                sys.exit((self.folder / "commands.log").read_text())
            time.sleep(0.1)
        return json.loads(self.manifest.read_text())

    def __exit__(self, *_):
        self.processes.close()
        shutil.rmtree(self.folder)

    def start(self, command):
        with open(self.folder / "commands.log", "a") as log:
            return self.processes.enter_context(running(pinned(*command), stdout=log, stderr=log))

    def command(self, *arguments):
        return run(*pinned(self.server, *arguments), env=self.environment)

    def create(self, name="visits", unit="protect: day", cap="{rho: 1000000}"):
        """Creates a dataset, by default with a cap so large that no job waits for budget. Pacing stays on."""
        path = self.folder / "schema.yaml"
        run(self.server, "synth", "--schema", path)
        schema = re.sub(r"(?m)^cap:.*", f"cap: {cap}", path.read_text())
        schema = re.sub(r"days_per_year: \d+", unit, schema)
        if setting("REAL_CAP", 0):
            schema = path.read_text().replace("paced", "immediate")
        path.write_text(schema.replace("name: visits", f"name: {name}"))
        self.command("dataset", "create", path)
        self.datasets.add(name)

    def load(self, path, name="visits", last_day=LAST_DAY, first_day=FIRST_DAY, flags=(), syncs=True):
        """Loads a dataset, new or not, and returns the load's seconds and its command's peak megabytes.

        load_cpu then has the processor seconds of the command, and of all nodes together.
        """
        if name not in self.datasets:
            self.create(name)
        started, nodes_before = time.monotonic(), self.processor_seconds()
        command = pinned(self.server, "load", name, path, "--from", first_day, "--to", last_day, *flags)
        _, status, usage = os.wait4(
            subprocess.Popen(command, env=self.environment, stdout=subprocess.DEVNULL).pid, 0
        )
        seconds = time.monotonic() - started
        self.load_cpu = usage.ru_utime + usage.ru_stime, self.processor_seconds() - nodes_before
        if status:
            sys.exit(f"loading {path} failed")
        if syncs:
            os.sync()
        return seconds, usage.ru_maxrss * 1024 / 1e6

    def create_health(self, more_schema=""):
        """Creates the cohort mix's dataset, by default under a huge cap."""
        run(
            self.server,
            "synth",
            "health",
            "--from",
            FIRST_DAY,
            "--days",
            1,
            "--patients",
            1,
            "--out",
            self.folder / "health",
        )
        path, cap = self.folder / "health/health.yaml", setting("HEALTH_CAP", "{rho: 1000000}")
        path.write_text(re.sub(r"(?m)^cap:.*", f"cap: {cap}", path.read_text()) + more_schema)
        self.command("dataset", "create", path)
        self.datasets.add("health")

    def load_health(self):
        """Loads the cohort mix's dataset, new or not, and returns the seconds."""
        if "health" not in self.datasets:
            self.create_health()
        days = HEALTH_LAST_DAY, HEALTH_FIRST_DAY
        return sum(
            self.load(health() / f"{table}.parquet", "health", *days, ["--table", table])[0]
            for table in HEALTH_TABLES
        )

    def processor_seconds(self, nodes=None):
        """Returns the user and system time so far of some nodes, or of all."""
        stats = (Path(f"/proc/{node['pid']}/stat").read_text().split() for node in nodes or self.nodes)
        return sum(int(stat[13]) + int(stat[14]) for stat in stats) / os.sysconf("SC_CLK_TCK")

    def megabytes(self, field="VmRSS"):
        """Returns the memory of the largest node. VmHWM is its peak."""
        statuses = (Path(f"/proc/{node['pid']}/status").read_text() for node in self.nodes)
        return max(int(re.search(rf"{field}:\s*(\d+)", status)[1]) for status in statuses) * 1024 / 1e6

    def stored_bytes(self):
        """Returns the disk space that the first node's data takes."""
        return int(run("du", "-s", "-B1", self.nodes[0]["dir"]).split()[0])

    def status(self):
        return json.loads(
            subprocess.run(
                [self.server, "status", "--json"], env=self.environment, capture_output=True
            ).stdout
        )

    def newest_shard(self):
        shards = self.status()["shards"]
        newest_run = 20822 // 28  # LAST_DAY, in days since 1970
        return shards[newest_run % len(shards)]

    def leader(self):
        """Returns the node that leads the shard of the newest day."""
        leader = self.newest_shard()["leader"]
        return next(node for node in self.nodes if node["id"] == leader)

    def serving(self):
        """Unlike health, this doesn't wait for restarted nodes to check their files."""
        status = self.status()
        nodes_ready = all(node["up"] and not node.get("not_ready") for node in status.get("nodes", []))
        return nodes_ready and "shards" in status and all(shard["leader"] for shard in status["shards"])

    def await_slabs(self):
        """Waits until all loads are merged, and no node is building slabs."""
        while not (status := self.status())["healthy"] or any(n.get("slab_builds") for n in status["nodes"]):
            time.sleep(0.2)

    def await_serving(self):
        while not self.serving():
            time.sleep(0.05)

    def restart(self, node):
        node["pid"] = self.start(node["command"]).pid

    def add_node(self):
        """Returns a new node, which has yet to be started."""
        node = json.loads(self.command("cluster", "add", "--dir", self.folder, "--json"))
        node["command"] = [self.server, "node", "--config", node["config"]]
        node["dir"] = self.folder / f"data/node{node['id']}"
        self.nodes.append(node)
        return node

    def configure(self, nodes, settings):
        """Changes some nodes' node.yaml, and starts each of them afresh."""
        for node in nodes:
            config = Path(node["command"][node["command"].index("--config") + 1]) / "node.yaml"
            for name, value in settings.items():
                config.write_text(re.sub(rf"(?m)^{name}:.*\n", "", config.read_text()) + f"{name}: {value}\n")
            if "pid" in node:
                os.kill(node["pid"], signal.SIGTERM)
                while Path(f"/proc/{node['pid']}").exists():
                    time.sleep(0.05)
            self.restart(node)
        self.await_serving()

    @contextlib.contextmanager
    def fault(self, kind):
        """Kills or pauses the newest shard's leader in mid-replay, and brings it back afterwards."""
        node = self.leader()
        strike = threading.Timer(
            WARMUP_SECONDS + 3,
            os.kill,
            [node["pid"], {"kill": signal.SIGKILL, "pause": signal.SIGSTOP}[kind]],
        )
        strike.start()
        try:
            yield
        finally:
            strike.join()
            if kind == "kill":
                self.restart(node)
            else:
                os.kill(node["pid"], signal.SIGCONT)
        self.await_serving()


def add_user(cluster, name, *roles):
    flags = [f"--role={role}" for role in roles]
    return json.loads(cluster.command("user", "add", name, *flags, "--json"))["token"]


def callers(cores, kind, seconds, nodes, tokens):
    urls = ",".join(node["url"] for node in nodes)
    return ["taskset", "-c", cores, str(build("bench/callers")), kind, str(seconds), urls, ",".join(tokens)]


def steady(nodes, token, seconds, kind="steady"):
    return json.loads(run(*callers(setting("STEADY_CORES", "16-17"), kind, seconds, nodes, [token])))
