# known: slow
# known: racy
"""Old machines that come back after a restore with a survivor take the new machines' places, and stop the
restored cluster.

Promises (V19, B22; docs/recovery.md): old machines "stop deciding when they reach the vault", and jobs run
while a majority is up.

Trigger: two machines of three are taken for lost. New ones get their DNS names, and the cluster is restored.
The old ones boot, and dial those names. They are let in as voters, the new nodes set their replicas aside,
jobs get 503, and the status calls sound groups frozen and advises another restore. That lasts until the old
ones are switched off. In the control no node survives, and they exit.

Cause: a restore with a survivor keeps the lineage (internal/cluster/replica/restore.go), so nothing tells the
two machines with one ID apart, and lane.connect (internal/cluster/transport/lane.go) writes to whichever
dialled last.
"""

import re
import shutil
import signal
import time

from lab import CONTROL, TMP, spawn, verdict
from upgrade_site import BIN, Site

VAULT, LOST = TMP / "vault", (1, 2, 3) if CONTROL else (1, 2)
VAULT.mkdir()
site = Site(BIN, 3, "--vault", VAULT.as_uri(), "--allowance", "none")
site.healthy()
for n in LOST:
    site.stop(n, signal.SIGKILL)
for n in LOST:  # the old machine keeps all its files, and only listens elsewhere
    old = TMP / f"old{n}"
    shutil.copytree(site.config(n), old / "config")
    site.data(n).rename(old / "data")
    text = (old / "config/node.yaml").read_text().replace(str(site.data(n)), str(old / "data"))
    (old / "config/node.yaml").write_text(
        re.sub(r"(?m)^(\w*listen: .*:)(\d+)", lambda found: found[1] + str(int(found[2]) + 30), text)
    )
    for mark in site.config(n).glob("mark*"):
        mark.unlink()
    site.install(n)
    site.start(n)
site.cli("restore", "--config", site.config(1), "--all", "--yes", "--wait", "1m")
site.healthy()

olds = [spawn([BIN, "node", "--config", TMP / f"old{n}/config"], f"old{n}.log") for n in LOST]
seen, began = set(), time.time()
while (
    time.time() - began < 40
    and any(old.poll() is None for old in olds)
    and not any("frozen" in each for each in seen)
):
    seen.update(
        re.findall(
            r"[\w ]+ (?:has no leader, and is frozen|is waiting for node \d to catch up)", site.problems(3)
        )
    )
    time.sleep(0.5)
verdict(
    not seen,
    f"the old machines' exit statuses are {[old.poll() for old in olds]}, "
    f"and the restored cluster reported {sorted(map(str.strip, seen))}",
)
