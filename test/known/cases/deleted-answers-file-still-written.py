#!/usr/bin/env python3
"""A node whose newest file of answers is deleted while it runs goes on confirming copies into that file.

Node 3 is then down while a job is answered, and node 2 loses its folder of answers. The control cuts the
file to nothing, which destroys the same bytes.
"""

# known: slow
# known: racy
import shutil
import time
from typing import Any

from lab import CONTROL, Cluster, verdict
from steps import COUNT, DAY, folder, healthy, until, visits

c = Cluster()
visits(c)
ann = c.user("ann")


def job(name: str, node: int = 0) -> Any:
    def ask() -> Any:
        return c.job(ann, name, COUNT, DAY, DAY, node, wait=3, rho=1e-4)

    until(lambda: ask()[0] == 200, 30)
    return ask()


old = [job(f"old{n}") for n in range(40)]
time.sleep(2)
healthy(c)
[path] = (folder(c, 0) / "answers").glob("*.answers")
if CONTROL:
    path.write_bytes(b"")
else:
    path.unlink()
assert job("old0") == old[0]
time.sleep(3)
healthy(c)
c.kill(2)
first = job("new")
assert first[0] == 200
time.sleep(3)  # it is stored, and its seed dropped
c.kill(1)
shutil.rmtree(folder(c, 1) / "answers")
c.start(1)
c.start(2)
retry = job("new", 1)
verdict(retry == first, f"the retry of a paid job gets {retry[0]}")
