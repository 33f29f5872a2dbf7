"""An operator's steps on a cluster made by `ration init`."""

import shutil
import subprocess
import time
from typing import Any

from upgrade_site import Site, until


class Operated(Site):
    def __init__(self, *args: Any, settings: dict[str, Any] | None = None, **more: Any) -> None:
        self.settings = settings or {}
        super().__init__(*args, **more)

    def install(self, n: int) -> None:
        super().install(n)
        for name, value in self.settings.items():
            self.set(n, name, value)

    def join(self, n: int) -> None:
        """Starts a node once a command has written its folder."""
        if not until(lambda: (self.config(n) / "node.yaml").exists()):
            raise RuntimeError(f"no folder for node {n}")
        time.sleep(0.3)
        self.install(n)
        self.start(n)
        self.ids.append(n)

    def add(self, n: int, *flags: str, zone: str = "") -> None:
        self.cli("cluster", "add", "--dir", self.dir, self.host(n) + (zone and "@" + zone), *flags)
        self.join(n)

    def replace(self, pairs: dict[int, int], wait: str = "2m") -> subprocess.CompletedProcess[str]:
        """`ration cluster replace`, while the new machines are started. The old ones' data is then erased, as
        it says."""
        from concurrent.futures import ThreadPoolExecutor

        words = [f"{old}={self.host(new)}" for old, new in pairs.items()]
        with ThreadPoolExecutor(1) as pool:
            running = pool.submit(
                self.cli, "cluster", "replace", "--dir", self.dir, *words, "--wait", wait, check=False
            )
            time.sleep(0.5)
            for new in pairs.values():
                self.join(new)
            done = running.result()
        if done.returncode == 0:
            for old in pairs:
                self.forget(old)
        return done

    def forget(self, n: int) -> None:
        if n in self.processes:
            self.stop(n, 9)
        self.ids.remove(n)
        shutil.rmtree(self.data(n))

    def new_disk(self, n: int) -> None:
        """The steps of "A disk is lost"."""
        if n in self.processes:
            self.stop(n, 9)
        shutil.rmtree(self.data(n))
        self.data(n).mkdir()
        self.start(n)
        subprocess.run(
            [self.binary, "disk", "new", "--config", self.config(n)], check=True, capture_output=True
        )

    def status(self, node: int = 0) -> Any:
        code, status = self.http("GET", "/v1/status", node=node)
        return status if code == 200 else None
