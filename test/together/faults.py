"""The faults. Each mends itself before it returns."""

import datetime
import json
import random
import shutil
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from cluster import NODES, REPLICAS, ZONES
from links import STORES
from session import SETTLE_SECONDS, Session

EVERY_NODE = list(range(NODES))
TO_VAULT = [(node, store) for node in EVERY_NODE for store in STORES]
# A busy machine keeps the nodes slow, and the status is right to say so.
BUSY = (" is slow: ",)
# Each group keeps a majority through these, since it has one replica in each zone.
MINOR = [
    "kill",
    "pause",
    "cut_zone",
    "cut_links",
    "empty_disk",
    "old_disk",
    "one_loses_vault",
    "one_of_three_silent",
    "drain",
    "power_cut",
]
# These move data for longer than the others last, so a round has them only by name.
BY_NAME = ["stand_in", "resize"]
MAJOR = [
    "split",
    "kill_all",
    "two_at_once",
    "vault_outage",
    "one_of_three_emptied",
    "one_of_three_rolled_back",
    "restore_all_from_two_of_three",
    "restore_some",
    "restore_all",
    "restore_in_outage",
    "restore_in_outage_with_waiters",
    "restore_backups",
    "power_cut_most",
    "power_cut_all",
    "power_cut_without_vault",
]


def between(side: list[int]) -> list[tuple[int, int]]:
    """The links between some nodes and the rest."""
    return [(a, b) for a in EVERY_NODE for b in EVERY_NODE if (a in side) != (b in side)]


class Faults:
    def __init__(self, session: Session, chance: random.Random, longest: float) -> None:
        self.session, self.cluster, self.chance, self.longest = session, session.cluster, chance, longest

    def strike(self, name: str) -> None:
        began = time.time()
        detail = getattr(self, name)()
        self.session.note("fault", name=name, began=began, detail=detail)
        for node in EVERY_NODE:
            if (code := self.cluster.processes[node].poll()) is not None:
                self.session.note("problem", what=f"node {node + 1} ended by itself with {code}")
                self.cluster.start(node)

    def watch(self) -> None:
        sent = time.time()
        status, text = self.cluster.request("GET", "/v1/status", self.cluster.admin)
        if status == 200 and (problems := json.loads(text)["problems"]):
            self.session.note("status", sent=sent, problems=problems)

    def read_logs(self) -> None:
        """An error in a node's log counts as a problem in the status."""
        for log in self.session.folder.glob("node*.log"):
            for line in log.read_text().splitlines():
                if '"level":"ERROR"' in line:
                    logged = datetime.datetime.fromisoformat(json.loads(line)["time"]).timestamp()
                    self.session.note("status", time=logged, sent=logged, problems=[line])

    def await_health(self, excused: tuple[str, ...] = BUSY) -> None:
        if problems := self.cluster.await_health(SETTLE_SECONDS, excused):
            raise RuntimeError(f"the cluster did not recover: {problems}")

    def _last(self) -> None:
        time.sleep(self.chance.uniform(0.2, 1) * self.longest)

    def _zone(self) -> list[int]:
        return EVERY_NODE[self.chance.randrange(ZONES) :: ZONES]

    def _cut(self, links: list[tuple[int, int]]) -> list[tuple[int, int]]:
        self.cluster.links.cut(links)
        self._last()
        self.cluster.links.cut(links, False)
        return links

    def _apart(self, side: list[int]) -> list[int]:
        self._cut(between(side))
        return side

    def _restart(self, nodes: list[int], change_disk: Callable[[int], None] | None = None) -> list[int]:
        self.cluster.kill(nodes)
        self._last()
        for node in nodes:
            if change_disk:
                change_disk(node)
            self.cluster.start(node)
        return nodes

    def kill(self) -> list[int]:
        return self._restart(self._zone()[: self.chance.randint(1, 2)])

    def two_at_once(self) -> list[Any]:
        first = self.chance.choice([self.kill, self.pause, self.kill_all])
        second = self.chance.choice([self.cut_zone, self.cut_links, self.split, self.one_loses_vault])
        with ThreadPoolExecutor() as pool:
            return [first.__name__, second.__name__, *pool.map(lambda fault: fault(), [first, second])]

    def kill_all(self) -> list[int]:
        return self._restart(EVERY_NODE)

    def power_cut(self) -> list[int]:
        return self._restart(self._zone()[: self.chance.randint(1, 2)], self.cluster.cut_power)

    def power_cut_most(self) -> list[int]:
        return self._restart(self.chance.sample(EVERY_NODE, NODES - 2), self.cluster.cut_power)

    def power_cut_all(self) -> list[int]:
        return self._restart(EVERY_NODE, self.cluster.cut_power)

    def power_cut_without_vault(self) -> None:
        """The vault is out of reach, so only the disks have the newest charges and answers."""
        self.cluster.links.cut(TO_VAULT)
        self._last()
        self.power_cut_all()
        self.cluster.links.cut(TO_VAULT, False)

    def pause(self) -> int:
        node = self.chance.randrange(NODES)
        self.cluster.processes[node].send_signal(signal.SIGSTOP)
        self._last()
        self.cluster.processes[node].send_signal(signal.SIGCONT)
        return node

    def cut_zone(self) -> list[int]:
        return self._apart(self._zone())

    def cut_links(self) -> list[tuple[int, int]]:
        node, *others = self.chance.sample(EVERY_NODE, 4)
        return self._cut([link for other in others for link in ((node, other), (other, node))])

    def split(self) -> list[int]:
        return self._apart(self.chance.sample(EVERY_NODE, NODES // 2))

    def _replace_disks(self, nodes: list[int]) -> list[int]:
        for node in self._restart(nodes, self.cluster.empty):
            self._last()  # the node waits for its operator
            self.cluster.call_disk_new(node)
        return nodes

    def empty_disk(self) -> list[int]:
        self.await_health()
        nodes = self._replace_disks([self.chance.randrange(NODES)])
        self.await_health()
        return nodes

    def _roll_back(self, nodes: list[int]) -> list[int]:
        self.await_health()
        for node in nodes:
            self.cluster.back_up(node)
        time.sleep(self.longest)
        return self._restart(nodes, self.cluster.roll_back)

    def old_disk(self) -> list[int]:
        nodes = self._roll_back([self.chance.randrange(NODES)])
        self.await_health()
        return nodes

    def _insist(self, *words: Any) -> None:
        """The manual says to repeat a command that fails."""
        for _ in range(3):
            code, _, error = self.cluster.command(*words)
            if not code:
                return
            self.session.note("failure", command=words[0], error=error)
        raise RuntimeError(f"ration {words} failed: {error}")

    def drain(self) -> list[Any]:
        """A node's share moves away and back, while another fault strikes."""
        self.await_health()
        node = self.chance.randrange(NODES)
        self._insist("cluster", "drain", node + 1)
        paused = self.pause()
        self._last()
        self._insist("cluster", "resume", node + 1)
        self.await_health()
        return [node, paused]

    def _await_states(self, states: dict[int, str]) -> None:
        """Waits for health with some nodes in these states, and the rest active."""
        wanted, deadline = [states.get(node, "active") for node in EVERY_NODE], time.time() + SETTLE_SECONDS
        while time.time() < deadline:
            self.await_health()
            if [node["state"] for node in self.cluster.status["nodes"]] == wanted:
                return
            time.sleep(0.5)
        raise RuntimeError(f"the nodes are not {wanted}: {self.cluster.status['nodes']}")

    def stand_in(self) -> list[int]:
        """A spare takes a dead node's place, and stands down when that returns. It needs --replace-after."""
        self._await_states({})
        spare, dead = self.chance.sample(EVERY_NODE, 2)
        self._insist("cluster", "spare", spare + 1)
        self._await_states({spare: "spare"})
        self.cluster.kill([dead])
        self._await_states({dead: "lost"})
        self.cluster.start(dead)
        self._await_states({spare: "spare"})
        self._insist("cluster", "resume", spare + 1)
        self._await_states({})
        return [spare, dead]

    def resize(self) -> list[int]:
        """The replicas rise to five, and fall to three while a zone is down, which is then marked lost."""
        self._await_states({})
        self._insist("cluster", "replicas", 5)
        self.await_health()
        self.cluster.kill(zone := self._zone())
        self._insist("cluster", "replicas", REPLICAS)
        self._await_states(dict.fromkeys(zone, "lost"))
        for node in zone:
            self.cluster.start(node)
        self._await_states({})
        return zone

    def one_loses_vault(self) -> list[tuple[int, int]]:
        node = self.chance.randrange(NODES)
        return self._cut([(node, store) for store in STORES])

    def one_of_three_silent(self) -> list[tuple[int, int]]:
        store = self.chance.choice(STORES)
        return self._cut([(node, store) for node in EVERY_NODE])

    def one_of_three_emptied(self) -> int:
        self.await_health()
        store = self.chance.randrange(len(STORES))
        self._take_files_of(store)
        self._last()
        self._insist("vault", "stores", *self.cluster.stores)  # the nodes know it by URLs of their own
        self.await_health()
        return store

    def one_of_three_rolled_back(self) -> int:
        self.await_health()
        store = self.chance.randrange(len(STORES))
        folder, backup = self.cluster.store_folder(store), self.cluster.folder / "store.old"
        with self.cluster.paused("minio"):
            shutil.copytree(folder, backup)
        self._last()
        for record in backup.glob("groups/*/record/xl.meta"):  # or the rollback would lose nothing
            present, deadline = folder / record.relative_to(backup), time.time() + SETTLE_SECONDS
            while record.read_bytes() == present.read_bytes() and time.time() < deadline:
                time.sleep(0.2)
        noticed, deadline = self._count_lost_stores(), time.time() + SETTLE_SECONDS
        self._take_files_of(store, backup)
        while self._count_lost_stores() == noticed:
            if time.time() > deadline:
                raise RuntimeError("no node has noticed that a store was rolled back")
            time.sleep(0.5)
        self.await_health()
        return store

    def _count_lost_stores(self) -> int:
        return sum(
            log.read_text().count('"condition":"lost"') for log in self.cluster.folder.glob("node*.log")
        )

    def _take_files_of(self, store: int, others: Path | None = None) -> None:
        folder, lost = self.cluster.store_folder(store), self.cluster.folder / "store.lost"
        with self.cluster.paused("minio"):
            folder.rename(lost)
            if others:
                others.rename(folder)
        shutil.rmtree(lost)

    def restore_all_from_two_of_three(self) -> None:
        self.await_health()
        store = self.chance.choice(STORES)
        self.cluster.links.cut(silent := [(node, store) for node in EVERY_NODE])
        self._last()
        self._restart(EVERY_NODE, self.cluster.empty)
        config = self.cluster.config(self.chance.randrange(NODES))
        without = "--without-store", STORES.index(store) + 1
        self._insist("restore", "--config", config, "--all", *without, "--yes", "--wait", "2m")
        self.cluster.links.cut(silent, False)
        self.await_health()

    def vault_outage(self) -> None:
        self._cut(TO_VAULT)

    def _restore(self, node: int, *groups: str) -> None:
        self._insist("restore", "--config", self.cluster.config(node), *groups, "--yes", "--wait", "2m")
        self.await_health()

    def restore_some(self) -> list[str]:
        """Two members of a group lose their disks, and each group that this freezes is restored."""
        self.await_health()
        catalog, shards = self.cluster.status["catalog"], self.cluster.status["shards"]
        lost = set(self.chance.sample(self.chance.choice([catalog, *shards])["wanted"], 2))
        groups = ["--catalog"] if lost <= set(catalog["wanted"]) else []
        for number, shard in enumerate(shards):
            if lost <= set(shard["wanted"]):
                groups += ["--shard", str(number)]
        self._replace_disks([node - 1 for node in lost])
        self._restore(self.chance.randrange(NODES), *groups)
        return groups

    def restore_all(self) -> None:
        self._restart(EVERY_NODE, self.cluster.empty)
        self._restore(self.chance.randrange(NODES), "--all")

    def restore_in_outage(self, split_first: bool = False) -> dict[str, float]:
        """Every disk is lost during an outage of the vault."""
        self.await_health()  # so that no earlier outage lasts, as on a busy machine
        split = []
        if split_first:
            self.cluster.links.cut(split := between(self.chance.sample(EVERY_NODE, NODES // 2)))
            time.sleep(self.longest)
        self.cluster.links.cut(TO_VAULT)
        cut = time.time()
        self.cluster.links.cut(split, False)
        self._last()
        self._restart(EVERY_NODE, self.cluster.empty)
        self.cluster.links.cut(TO_VAULT, False)
        ended = time.time()
        self._restore(self.chance.randrange(NODES), "--all")
        return {"cut": cut, "ended": ended}

    def restore_in_outage_with_waiters(self) -> dict[str, float]:
        """The vault hears that jobs wait for a split to end, and not that they are then answered."""
        return self.restore_in_outage(split_first=True)

    def restore_backups(self) -> None:
        """Every machine is put back from a snapshot, and runs for a while before the restore."""
        self._roll_back(EVERY_NODE)
        self._last()
        self._restore(self.chance.randrange(NODES), "--all")
