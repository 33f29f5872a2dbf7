"""The six nodes of test/together, with a vault whose stores are processes and folders that fail apart."""

import contextlib
import shutil
import signal
import time
from pathlib import Path

from cluster import KEYS, NODES, REPLICAS, SHARDS, ZONES, Cluster, request
from links import STORES, Links

EVERY_NODE = list(range(NODES))


class Store:
    """A store in a folder, which is missing while the storage above it is unmounted."""

    def __init__(self, folder: Path) -> None:
        self.folder, self.url = folder, f"file://{folder}"

    def create(self) -> None:
        self.folder.mkdir()

    def stop(self) -> None:
        self.folder.rename(self.folder.with_suffix(".away"))

    def start(self) -> None:
        self.folder.with_suffix(".away").rename(self.folder)  # fails if a node has made it anew

    def pause(self) -> None:
        self.stop()

    def resume(self) -> None:
        self.start()

    def back_up(self) -> None:
        with contextlib.suppress(shutil.Error):  # the nodes delete files meanwhile
            shutil.copytree(self.folder, self.folder.with_suffix(".old"))

    def roll_back(self) -> None:
        self.folder.rename(lost := self.folder.with_suffix(".lost"))
        self.folder.with_suffix(".old").rename(self.folder)
        shutil.rmtree(lost, ignore_errors=True)

    def empty(self) -> None:
        self.folder.with_suffix(".old").mkdir()
        self.roll_back()


class Bucket(Store):
    """A store with a MinIO of its own."""

    def __init__(self, folder: Path, site: "Site", port: int) -> None:
        self.folder, self.site, self.port = folder, site, port
        self.url = f"s3://vault/ration?endpoint=http://127.0.0.1:{port}&region=local"

    def create(self) -> None:
        (self.folder / "vault").mkdir(parents=True)
        self.start()

    def stop(self) -> None:
        self.site.kill([self.folder.name])

    def start(self) -> None:
        self.site._spawn(
            self.folder.name,
            ["minio", "server", "--quiet", "--address", f"127.0.0.1:{self.port}", self.folder],
            MINIO_ROOT_USER=KEYS["AWS_ACCESS_KEY_ID"],
            MINIO_ROOT_PASSWORD=KEYS["AWS_SECRET_ACCESS_KEY"],
            MINIO_BROWSER="off",
            MINIO_UPDATE="off",
        )
        while request(self.port, "GET", "/minio/health/cluster")[0] != 200:
            if self.site.processes[self.folder.name].poll() is not None:
                raise RuntimeError(f"MinIO has ended: see {self.folder.name}.log")
            time.sleep(0.1)

    def pause(self) -> None:
        self.site.processes[self.folder.name].send_signal(signal.SIGSTOP)

    def resume(self) -> None:
        self.site.processes[self.folder.name].send_signal(signal.SIGCONT)

    def back_up(self) -> None:
        with self.site.paused(self.folder.name):
            super().back_up()

    def roll_back(self) -> None:
        self.stop()
        super().roll_back()
        self.start()

    def empty(self) -> None:
        (self.folder.with_suffix(".old") / "vault").mkdir(parents=True)
        self.roll_back()


class Site(Cluster):
    """With own links, each node reaches three buckets through proxies. Otherwise the third is a folder."""

    def __init__(self, binary: str, folder: Path, port: int, own_links: bool) -> None:
        super().__init__(binary, folder, port)
        self.own_links = own_links
        buckets = [Bucket(folder / f"store{n}", self, self.vault_port + n) for n in range(4)]
        self.vault: list[Store] = [*buckets[:2], buckets[2] if own_links else Store(folder / "store2")]
        self.unused: Store = buckets[3]
        self.links.close()
        peers = {(a, b): self.http_port(b) + 1 for a in EVERY_NODE for b in EVERY_NODE if a != b}
        self.links = Links(peers | {(a, STORES[n]): buckets[n].port for a in EVERY_NODE for n in range(3)})

    def open(self) -> None:
        for store in self.vault:
            store.create()
        self.admin = self.must(
            *("init", "--dir", self.folder / "cluster", "--shards", SHARDS, "--replicas", REPLICAS),
            *(f"--vault={store.url}" for store in self.vault),
            *(f"127.0.0.1:{self.http_port(node)}@zone{node % ZONES}" for node in EVERY_NODE),
        )["admin_token"]
        for node in EVERY_NODE:
            self.machine(node).mkdir(parents=True)
            self._configure(node)
            if self.own_links:
                self._reach_stores_through_links(node)
            self.call_disk_new(node, "--found")
            self.start(node)
        if problems := self.await_health(excused=(" is slow: ",)):
            raise RuntimeError(f"the cluster did not form: {problems}")

    def _reach_stores_through_links(self, node: int) -> None:
        file = self.config(node) / "vault.yaml"
        text = file.read_text()
        for number, store in enumerate(STORES):
            text = text.replace(f":{self.vault_port + number}&", f":{self.links.ports[node, store]}&")
        file.write_text(text)
