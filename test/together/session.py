"""What the clients and the faults of one round share: the cluster, the record and the clock."""

import json
import os
import threading
import time
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Any

from cluster import Cluster

# Promise 5 allows five minutes.
SETTLE_SECONDS = 300


class Recorder:
    """A record of events, and the threads that write it."""

    def __init__(self, folder: Path) -> None:
        self.ending = threading.Event()  # begin nothing new
        self._lock = threading.Lock()
        self._record = (folder / "record.jsonl").open("w", buffering=1)
        self._threads: list[threading.Thread] = []

    def note(self, event: str, **fields: Any) -> None:
        line = json.dumps({"event": event, "time": time.time(), **fields})
        with self._lock:
            self._record.write(line + "\n")

    def repeat(self, step: Callable[[], Any], pause: float) -> None:
        """Has a thread take the step again and again until the round ends."""

        def work() -> None:
            try:
                while not self.ending.wait(pause):
                    step()
            except Exception:
                self.note("problem", what=traceback.format_exc())

        self._threads.append(threading.Thread(target=work, daemon=True))
        self._threads[-1].start()


class Session(Recorder):
    def __init__(self, cluster: Cluster, folder: Path) -> None:
        super().__init__(folder)
        self.cluster, self.folder = cluster, folder
        self.deadline = float("inf")  # give up what is under way

    def user(self, name: str, role: str) -> str:
        return self.cluster.must("user", "add", name, "--role", role)["token"]

    def in_time(self) -> bool:
        return time.time() < self.deadline

    def end(self) -> None:
        self.ending.set()
        self.deadline = time.time() + SETTLE_SECONDS
        for thread in self._threads:
            thread.join()
        self.deadline = time.time() + SETTLE_SECONDS

    def write(self, text: str, suffix: str) -> Path:
        """A file that is this thread's until it writes another."""
        path = self.folder / f"files/{threading.get_ident()}{suffix}"
        os.makedirs(path.parent, exist_ok=True)
        path.write_text(text)
        return path
