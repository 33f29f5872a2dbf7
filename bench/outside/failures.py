"""Episodes of faults. In each, something happens to the nodes while something else happens to the stores."""

import json
import random
import shutil
import signal
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from cluster import ZONES
from links import STORES
from rig import EVERY_NODE, Site, Store
from session import SETTLE_SECONDS, Session

# Through these, every Raft group keeps a majority, or the vault two stores.
MINOR_OF_NODES = ["spare_nodes", "kill", "pause", "stutter", "cut_zone", "restart_each", "empty", "roll_back"]
MINOR_OF_STORES = ["spare_stores", "kill_store", "pause_store", "empty_store", "roll_back_store"]
MAJOR_OF_NODES = ["split", "kill_all", "restore_all", "restore_some", "restore_backups"]
MAJOR_OF_STORES = ["two_stores_away"]
# These lose files, so the next episode waits for health.
LOSSES = ("empty", "roll_back", "restore", "replace")
# The status may say these at any time, while erasures follow each other on a busy machine.
BUSY = (" is slow: ", "waiting for a large load to be merged", "is handing over")


class Failures:
    def __init__(
        self, session: Session, site: Site, chance: random.Random, shortest: float, longest: float
    ) -> None:
        self.session, self.site, self.chance, self.longest = session, site, chance, longest
        self.shortest = shortest
        self.abandoned = threading.Event()
        self.probe: Callable[[list[int]], None] = lambda side: None  # sends jobs to a side that is cut off
        self.afterwards: list[Callable[[], Any]] = []  # what an operator does once the nodes are back
        self.given_up: list[Any] = []  # the option by which a restore goes without this episode's lost store

    def draw(self) -> list[str]:
        special = "cut_store_links" if self.site.own_links else "replace_store"
        return [
            self.chance.choice(MINOR_OF_NODES + MAJOR_OF_NODES),
            self.chance.choice([*MINOR_OF_STORES, *MAJOR_OF_STORES, special, special]),
        ]

    def episode(self, names: list[str]) -> None:
        began = time.time()
        with ThreadPoolExecutor() as pool:
            try:
                list(pool.map(self._strike, names))
            except BaseException:
                self.abandoned.set()
                raise
        self.given_up = []
        while self.afterwards:
            self.afterwards.pop()()
        mended = time.time()
        for node in EVERY_NODE:
            if (code := self.site.processes[node].poll()) is not None:
                self.session.note("problem", what=f"node {node + 1} ended by itself with {code}")
                self.site.start(node)
        if any(name.startswith(LOSSES) for name in names):
            self.await_health()
        minor = not set(names) & {*MAJOR_OF_NODES, *MAJOR_OF_STORES}
        self.session.note("episode", names=names, began=began, mended=mended, minor=minor)

    def _strike(self, name: str) -> None:
        time.sleep(self.chance.uniform(0, min(self.longest / 3, 4)))
        began = time.time()
        detail = getattr(self, name)()
        self.session.note("fault", name=name, began=began, detail=detail)

    def watch(self) -> None:
        status, text = self.site.request("GET", "/v1/status", self.site.admin)
        if status == 200 and (problems := json.loads(text)["problems"]):
            self.session.note("status", problems=problems)

    def await_health(self) -> None:
        time.sleep(3)  # the nodes may not have noticed yet
        if problems := self.site.await_health(SETTLE_SECONDS, BUSY):
            raise RuntimeError(f"the cluster did not recover: {problems}")

    def _operate(self, words: Callable[[], list[Any]]) -> None:
        """The manual says to repeat a command that fails."""
        deadline = time.time() + SETTLE_SECONDS
        while (done := self.site.command(*words()))[0]:
            self.session.note("repeated", command=words()[0], error=done[2])
            if time.time() > deadline:
                raise RuntimeError(f"ration {words()} failed: {done[2]}")
            time.sleep(2)

    def _last(self) -> None:
        self.abandoned.wait(self.chance.uniform(self.shortest, self.longest))

    def _zone(self) -> list[int]:
        return EVERY_NODE[self.chance.randrange(ZONES) :: ZONES]

    def _node_or_zone(self) -> list[int]:
        return self.chance.sample(self._zone(), self.chance.randint(1, 2))

    def _restart(self, nodes: list[int], change: Callable[[int], None] = lambda node: None) -> list[int]:
        began = time.time()
        self.site.kill(nodes)
        self.session.note("stop", nodes=nodes, began=began)
        self._last()
        for node in nodes:
            change(node)
            self.site.start(node)
        return nodes

    def _signal(self, nodes: list[int], number: int) -> None:
        for node in nodes:
            self.site.processes[node].send_signal(number)

    def spare_nodes(self) -> None:
        pass

    def kill(self) -> list[int]:
        return self._restart(self._node_or_zone())

    def kill_all(self) -> list[int]:
        return self._restart(EVERY_NODE)

    def pause(self) -> list[int]:
        self._signal(nodes := self._node_or_zone(), signal.SIGSTOP)
        self._last()
        self._signal(nodes, signal.SIGCONT)
        return nodes

    def stutter(self) -> None:
        """One zone after another pauses for about as long as an election takes."""
        end = time.time() + self.longest
        while time.time() < end:
            self._signal(nodes := self._node_or_zone(), signal.SIGSTOP)
            time.sleep(self.chance.uniform(0.3, 2))
            self._signal(nodes, signal.SIGCONT)
            time.sleep(self.chance.uniform(0, 0.5))

    def restart_each(self) -> list[int]:
        nodes = self.chance.sample(EVERY_NODE, 3)
        for node in nodes:
            began = time.time()
            self._signal([node], signal.SIGTERM)
            self.site.processes[node].wait()
            self.session.note("stop", nodes=[node], began=began)
            self.site.start(node)
            time.sleep(3)
        return nodes

    def _apart(self, side: list[int]) -> dict[str, Any]:
        links = [(a, b) for a in EVERY_NODE for b in EVERY_NODE if (a in side) != (b in side)]
        self.site.links.cut(links)
        cut = time.time()
        self.probe(side)
        self._last()
        self.probe(side)
        healed = time.time()
        self.site.links.cut(links, False)
        return {"side": side, "cut": cut, "healed": healed}

    def cut_zone(self) -> dict[str, Any]:
        return self._apart(self._zone())

    def split(self) -> dict[str, Any]:
        return self._apart(self.chance.sample(EVERY_NODE, 3))

    def _new_disks(self, nodes: list[int]) -> list[int]:
        for node in self._restart(nodes, self.site.empty):
            self.site.call_disk_new(node)
        return nodes

    def empty(self) -> list[int]:
        return self._new_disks(self._node_or_zone())

    def _old_disks(self, nodes: list[int]) -> list[int]:
        for node in nodes:
            self.site.back_up(node)
        self._last()
        return self._restart(nodes, self.site.roll_back)

    def roll_back(self) -> list[int]:
        return self._old_disks(self._node_or_zone())

    def _restore(self, *groups: str) -> None:
        config = self.site.config(self.chance.choice(EVERY_NODE))
        self._operate(lambda: ["restore", "--config", config, *groups, *self.given_up, "--yes", "--wait=2m"])

    def restore_all(self) -> None:
        self._restart(EVERY_NODE, self.site.empty)
        self._restore("--all")

    def restore_backups(self) -> None:
        """Every machine is put back from a snapshot, and runs for a while before the restore."""
        self._old_disks(EVERY_NODE)
        self._last()
        self._restore("--all")

    def restore_some(self) -> list[str]:
        """Two members of a group lose their disks, and each group that this freezes is restored."""
        catalog, shards = self.site.status["catalog"], self.site.status["shards"]
        lost = set(self.chance.sample(self.chance.choice([catalog, *shards])["wanted"], 2))
        groups = ["--catalog"] if lost <= set(catalog["wanted"]) else []
        groups += [f"--shard={number}" for number, shard in enumerate(shards) if lost <= set(shard["wanted"])]
        self._new_disks([node - 1 for node in lost])
        self._restore(*groups)
        return groups

    def _give_up(self, store: Store) -> Store:
        self.given_up = ["--without-store", self.site.vault.index(store) + 1]
        return store

    def spare_stores(self) -> None:
        self._last()

    def kill_store(self) -> str:
        store = self._give_up(self.chance.choice(self.site.vault))
        store.stop()
        self._last()
        self._last()
        store.start()
        return store.url

    def pause_store(self) -> str:
        store = self.chance.choice(self.site.vault)
        store.pause()
        self._last()
        self._last()
        store.resume()
        return store.url

    def two_stores_away(self) -> list[str]:
        """The first to go is the first to return, so the two that then serve lack different writes."""
        first, second = self.chance.sample(self.site.vault, 2)
        for step in (first.stop, second.pause, first.start):
            step()
            self._last()
        second.resume()
        return [first.url, second.url]

    def cut_store_links(self) -> list[tuple[int, int]]:
        """Each node loses a store, and not all the same one."""
        self.site.links.cut(links := [(node, self.chance.choice(STORES)) for node in EVERY_NODE])
        self._last()
        self._last()
        self.site.links.cut(links, False)
        return links

    def _name_stores(self) -> None:
        self._operate(lambda: ["vault", "stores", *(store.url for store in self.site.vault)])

    def empty_store(self) -> str:
        store = self._give_up(self.chance.choice(self.site.vault))
        store.empty()
        self._last()
        if self.site.own_links:  # or else it is refilled unasked
            self.afterwards.append(self._name_stores)
        return store.url

    def roll_back_store(self) -> str:
        store = self._give_up(self.chance.choice(self.site.vault))
        store.back_up()
        self._last()
        store.roll_back()
        self._last()
        return store.url

    def replace_store(self) -> str:
        """A bucket is lost for good, and another takes its place once the nodes are back."""
        place, site = self.chance.randrange(2), self.site
        lost = self._give_up(site.vault[place])
        lost.stop()
        shutil.rmtree(lost.folder)
        site.vault[place], site.unused = site.unused, lost
        site.vault[place].create()
        self._last()
        self.afterwards.append(self._name_stores)
        return lost.url
