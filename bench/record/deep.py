"""Records what bench/outside leaves out, on twelve nodes under faults, and checks the record."""

import argparse
import contextlib
import json
import random
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import disks
import judge
import patients
from machines import SHARDS, SLOTS, VAULT, Site, set_clock
from traffic import Job, Traffic

OF_NODES = ["kill", "kill_leaders", "pause", "stutter", "cut_zone", "split", "power_zone", "power_all"]
OF_NODES += ["restart", "clocks", "clocks", "shard_away", "shard_stranded"]
OF_VAULT = ["calm"] * 5 + ["vault_killed", "vault_paused", "vault_cut_from_zone", "vault_slow"]


class Faults:
    def __init__(self, traffic: Traffic, seed: int) -> None:
        self.traffic, self.site, self.chance = traffic, traffic.site, random.Random(seed)
        self.wanted: list[list[int]] = []
        self.catalog: list[int] = []
        self.leaders: list[int] = []
        self.one_zone = False  # to be killed: an allowance needs a replica that has not restarted
        self.leaving: set[int] = set()

    def episode(self, names: list[str]) -> None:
        with ThreadPoolExecutor() as pool:
            list(pool.map(self.strike, names))
        with self.site.lock:
            for node, process in list(self.site.processes.items()):
                if (code := process.poll()) is not None and not (node in self.leaving and code == 3):
                    self.traffic.note("problem", what=f"node {node} ended by itself with {code}")
                    self.site.start(node)

    def strike(self, name: str) -> None:
        time.sleep(self.chance.uniform(0, 3))
        began = time.time()
        name, _, seconds = name.partition(":")
        detail = getattr(self, name)(float(seconds or self.chance.uniform(3, 14)))
        self.traffic.note("fault", name=name, began=began, detail=detail)

    def watch(self) -> None:
        status, text = self.site.call("GET", "/v1/status")
        if status == 200:
            shown = json.loads(text)
            self.wanted = [shard["wanted"] for shard in shown["shards"]]
            self.catalog = shown["catalog"]["wanted"]
            self.leaders = [shard["leader"] for shard in shown["shards"]]
            self.traffic.note("status", leaders=self.leaders, problems=shown["problems"])

    def find_dispatcher(self) -> None:
        """Shows, from the nodes' stacks, that scans really pass through dispatchers."""
        for node in self.site.nodes * 2:
            with ThreadPoolExecutor() as pool:
                for user in range(4):
                    pool.submit(self.traffic.ask, f"ann{user}", "logistic")
                time.sleep(0.2)
                stacks = self.site.call("GET", "/debug/pprof/goroutine", node=node)[1]
            if "(*Store).dispatch" in stacks:
                return self.traffic.note("dispatch")

    def _zone(self) -> list[int]:
        zone = self.chance.randrange(3)
        return [node for node in self.site.nodes if self.site.zones[node] == zone]

    def _down(self, nodes: list[int], seconds: float, power: bool = False) -> list[int]:
        with self.site.lock:
            nodes = [node for node in nodes if node in self.site.processes]
            if self.one_zone:
                nodes = [node for node in self.site.nodes if self.site.zones[node] == 0][: len(nodes)]
            self.site.kill(nodes)
            for node in nodes if power else ():
                if node in self.site.disks:
                    self.site.disks[node].cut_power()
                self.site.reboot(node)
            time.sleep(seconds)
            for node in nodes:
                self.site.start(node)
        return nodes

    def calm(self, seconds: float) -> None:
        time.sleep(seconds)

    def kill(self, seconds: float) -> list[int]:
        return self._down(self._zone()[: self.chance.randint(1, 4)], seconds)

    def kill_leaders(self, seconds: float) -> list[int]:
        return self._down(list(set(self.chance.sample(self.leaders, 2)) - {VAULT}), seconds)

    def shard_away(self, seconds: float) -> list[int]:
        return self._down(self.chance.sample(self.chance.choice(self.wanted), 2), seconds)

    def shard_stranded(self, seconds: float) -> list[int]:
        """A shard logs charges that it can't ship, and then loses its majority. Vetoes must void them."""
        last = self.chance.randrange(90, patients.DAYS)  # its shard is the jobs' home
        nodes = self.wanted[(patients.SINCE_1970 + last) // 28 % SHARDS]
        jobs = [self.traffic.job("ann6", "sites", range(last - 60, last + 1)) for _ in range(12)]
        self.site.wires.cut(links := [(node, VAULT) for node in nodes])
        with ThreadPoolExecutor(len(jobs)) as pool:
            for job in jobs:
                pool.submit(self.traffic.call, "PUT", job)
            time.sleep(1)
            self._paused(nodes, seconds)
        self.site.wires.cut(links, False)
        return nodes

    def shard_lost(self, seconds: float) -> list[str]:
        """Two of a shard's disks are lost, and each group that this freezes is restored under load."""
        site = self.site
        lost = set(self.chance.sample(self.chance.choice(self.wanted), 2))
        groups = [f"--shard={n}" for n, nodes in enumerate(self.wanted) if len(lost & set(nodes)) > 1]
        groups += ["--catalog"] if lost <= set(self.catalog) else []
        with site.lock:
            site.kill(list(lost))
            time.sleep(seconds)
            for node in lost:
                site.empty(node)
                site.must("disk", "new", "--config", site.config(node))
                site.start(node)
        config = site.config(next(node for node in site.nodes if node not in lost))
        self.traffic.insist("restore", "--config", config, *groups, "--yes", "--wait=2m")
        return groups

    def power_zone(self, seconds: float) -> list[int]:
        return self._down(self._zone(), seconds, power=True)

    def power_all(self, seconds: float) -> list[int]:
        return self._down([node for node in self.site.processes if node != VAULT], seconds / 4, power=True)

    def restart(self, seconds: float) -> int:
        with self.site.lock:
            self.site.kill([node := self.chance.choice(self.site.nodes)], signal.SIGTERM)
            self.site.start(node)
        return node

    def _paused(self, nodes: list[int], seconds: float) -> list[int]:
        self.site.send(nodes, signal.SIGSTOP)
        time.sleep(seconds)
        self.site.send(nodes, signal.SIGCONT)
        return nodes

    def pause(self, seconds: float) -> list[int]:
        return self._paused(self._zone(), seconds)

    def stutter(self, seconds: float) -> None:
        for _ in range(int(seconds)):
            self._paused(self._zone(), self.chance.uniform(0.3, 1.7))

    def clocks(self, seconds: float) -> dict[int, int]:
        """Each of a zone's clocks jumps, and is put right. S3 refuses one that is 15 minutes off."""
        jumps = [-86400 * 40, -3600, -600, -45, 45, 600, 7200, 86400 * 3, 86400 * 500]
        shifts = {node: self.chance.choice(jumps) for node in self._zone()}
        with self.site.lock:
            for node, shift in shifts.items():
                set_clock(self.site.processes[node], shift)
            time.sleep(seconds + 5)
            for node in shifts:
                if self.site.processes[node].poll() is None:
                    set_clock(self.site.processes[node], 0)
        return shifts

    def _apart(self, side: list[int], seconds: float) -> dict[str, Any]:
        links = [(a, b) for a, b in self.site.wires.ports if b and (a in side) != (b in side)]
        self.site.wires.cut(links)
        cut = time.time()
        for _ in range(2):
            others = [node for node in self.site.nodes if node not in side]
            with ThreadPoolExecutor(32) as pool:
                asked = [pool.submit(self.traffic.ask_only, node) for node in side]
                pairs = zip(side * 2, others * 2, strict=False)
                asked += [pool.submit(self.traffic.ask_twins, *pair) for pair in pairs]
            for done in asked:
                done.result()
            time.sleep(seconds / 2)
        healed = time.time()
        self.site.wires.cut(links, False)
        return {"side": side, "from": cut, "to": healed}

    def cut_zone(self, seconds: float) -> dict[str, Any]:
        return self._apart(self._zone(), seconds)

    def split(self, seconds: float) -> dict[str, Any]:
        return self._apart(self.chance.sample(self.site.nodes, 6), seconds)

    def vault_killed(self, seconds: float) -> dict[str, float]:
        self.site.processes[VAULT].kill()
        self.site.processes.pop(VAULT).wait()
        began = time.time()
        time.sleep(seconds)
        ended = time.time()
        self.site.start(VAULT)
        return {"from": began, "to": ended}

    def vault_paused(self, seconds: float) -> dict[str, float]:
        began = time.time()
        self._paused([VAULT], seconds)
        return {"from": began + 0.1, "to": began + seconds}

    def vault_slow(self, seconds: float) -> None:
        """Each call takes up to two seconds, which is too short for an outage."""
        for _ in range(int(seconds)):
            self._paused([VAULT], 1.8)
            time.sleep(0.2)

    def vault_cut_from_zone(self, seconds: float) -> list[int]:
        self.site.wires.cut(links := [(node, VAULT) for node in self._zone()])
        time.sleep(2 * seconds)
        self.site.wires.cut(links, False)
        return [node for node, _ in links]

    def replace_node(self) -> None:
        """Adds a node, and then drains and removes one of its zone, while the other faults go on."""
        site, traffic, began = self.site, self.traffic, time.time()
        if (new := max(site.zones) + 1) > SLOTS:
            return
        old = self.chance.choice(site.nodes)
        site.zones[new] = site.zones[old]

        def is_entered() -> bool:
            status, text = site.call("GET", "/v1/status")
            return status == 200 and any(node["id"] == new for node in json.loads(text)["nodes"])

        words = ["cluster", "add", "--dir", site.folder / "cluster", site.host(new)]
        if not traffic.insist(*words, done=is_entered)[
            0
        ]:  # our `peers` name it already, so a repeat is refused
            traffic.insist("cluster", "drain", new)
            traffic.insist("cluster", "remove", new, "--wait", "2m")
            return
        with site.lock:
            site.install(new)
            site.start(new)
            site.nodes = [*site.nodes, new]
        self.leaving.add(old)
        traffic.insist("cluster", "drain", old)
        traffic.insist("cluster", "remove", old, "--wait", "2m")
        with site.lock:
            site.nodes = [node for node in site.nodes if node != old]
            site.kill([old])
        traffic.note("replaced", began=began, old=old, new=new)


def take_stock(traffic: Traffic, stage: str, source: Path) -> None:
    """Reads every job and balance, and gives both verifiers the cluster's receipts and clients' answers."""
    site = traffic.site

    def read(job: Job) -> None:
        deadline = time.time() + 60
        while not traffic.call("PUT", job, wait=1) and time.time() < deadline:
            if job["dataset"] == "tight":
                traffic.call("DELETE", job)

    traffic.note("stage", name=stage)
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(read, traffic.jobs))
    time.sleep(3)
    answers = {end["text"].strip() + "\n" for end in judge.Record.read(site.folder).answers.values()}
    copies = traffic.write("answers.jsonl", "".join(answers))
    for name in patients.CAPS:
        while not traffic.watch_balances(name, stage):
            time.sleep(1)
        receipts = traffic.write(f"{name}.receipts", traffic.insist("audit", "receipts", name)[1])
        traffic.insist("audit", "export", name, "--out", export := site.folder / f"{name}.{stage}")
        earlier = ["--earlier", site.folder / f"{name}.settled"] if stage != "settled" else []
        verifiers: list[list[Any]] = [
            [site.binary, "audit", "verify"],
            [sys.executable, source / "verifier/verify.py"],
        ]
        for verifier in verifiers:
            for given in (receipts, copies):
                words = [*verifier, "--strict", "--key", site.key, "--answers", given, *earlier, export]
                done = subprocess.run(words, capture_output=True, text=True)
                said = (done.stdout + done.stderr)[-900:]
                traffic.note("verdict", what=f"{stage} {name} {given.name}", code=done.returncode, said=said)


def play(traffic: Traffic, options: argparse.Namespace) -> None:
    site, faults = traffic.site, Faults(traffic, options.seed)
    site.found(options.allowance)
    traffic.note("start", allowance=options.allowance, seed=options.seed)
    patient = traffic.weeks.pop(0), traffic.weeks.pop(0), traffic.weeks.pop(0)
    traffic.begin()
    traffic.weeks[:0] = patient
    traffic.queue_rivals(patience=305)  # these must expire
    slow = [traffic.queue_rivals() for _ in range(2)]
    timers = [threading.Timer(310, traffic.unlock, rivals) for rivals in slow]
    for timer in timers:
        timer.daemon = True
        timer.start()
    faults.watch()
    faults.find_dispatcher()
    traffic.repeat(faults.watch, 3)
    if not options.fixed_nodes:
        traffic.repeat(faults.replace_node, 30)
    named, end = [one.split("+") for one in options.episodes.split(",") if one], time.time() + options.seconds
    outage = threading.Thread(target=faults.strike, args=[f"vault_killed:{options.outage}"], daemon=True)
    if options.outage:
        time.sleep(10)
        faults.one_zone = True
        outage.start()
    kinds = [kind for kind in OF_NODES if kind not in options.without.split(",")]
    while named or time.time() < end:
        drawn = [faults.chance.choice(kinds), "calm" if outage.is_alive() else faults.chance.choice(OF_VAULT)]
        faults.episode(named.pop(0) if named else drawn)
        time.sleep(faults.chance.uniform(3, 12))
    for thread in [*timers, outage]:
        if thread.is_alive():
            thread.join(320)
    traffic.end()
    traffic.note("calm")
    code, out, error = site.command("status", "--wait", "5m")
    traffic.note("verdict", what="health", code=code, said=error + (out[:1500] if code else ""))
    for _ in range(8):
        traffic.poll()
        time.sleep(1)
    if not traffic.allowed:
        traffic.toggle_access()
    state = json.loads(traffic.insist("project", "show", "study")[1])["state"]
    traffic.note("verdict", what="project", code=state != "open", said=state)
    take_stock(traffic, "settled", options.source)
    code, out, error = site.command("vault", "drill", "--config", site.config(site.nodes[0]))
    traffic.note("verdict", what="drill", code=code, said=(out + error)[-900:])
    site.kill(site.nodes)
    for node in site.nodes:
        site.empty(node)
        site.start(node)
    traffic.insist("restore", "--config", site.config(site.nodes[0]), "--all", "--yes", "--wait=2m")
    take_stock(traffic, "restored", options.source)
    traffic.note("finished")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="a new one, or with --check an old one")
    parser.add_argument("--check", action="store_true", help="only checks the folder's record")
    parser.add_argument("--binary", type=Path)
    parser.add_argument("--source", type=Path, default=Path.cwd(), help="the checkout")
    parser.add_argument("--port", type=int, default=8200, help="the first of 350")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--seconds", type=float, default=330, help="how long there are faults")
    parser.add_argument("--allowance", default="none")
    parser.add_argument("--outage", type=float, default=0, help="seconds of one long outage of the vault")
    parser.add_argument("--episodes", default="", help="these first, as in kill+vault_paused:40,clocks")
    parser.add_argument("--without", default="", help="faults that are never drawn")
    parser.add_argument("--fixed-nodes", action="store_true", help="replaces no node")
    parser.add_argument("--no-root", action="store_true", help="a power cut then keeps unsynced writes")
    options = parser.parse_args()
    if not options.check:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        options.folder.mkdir(parents=True)
        if not options.no_root:
            disks.make_mounts_private()
        site = Site(options.binary, options.folder.resolve(), options.port, not options.no_root)
        with contextlib.closing(site):
            traffic = Traffic(site)
            try:
                play(traffic, options)
            except RuntimeError as error:
                traffic.note("problem", what=str(error))
            finally:
                traffic.ending.set()
                traffic.abandoned.set()
    return not judge.check(options.folder)


if __name__ == "__main__":
    sys.exit(main())
