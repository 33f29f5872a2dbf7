# known: slow
# known: racy
"""A restore from an old copy of the vault is refused, but stops the cluster, if no node answered the command.

Promise: a command that is refused changes nothing, and a retry gets its stored answer.

Trigger: the vault is rolled back, and the nodes are paused while `ration restore` asks them about it. The
control does not pause them.

Cause: the order is also the fence (Order in internal/shipping/restore.go), and a refusal leaves it there.
"""

import shutil
import signal
import threading
import time

from lab import CONTROL, TMP, verdict
from upgrade_site import BIN, Site, until

VAULT = TMP / "vault"
site = Site(BIN, 1, "--vault", VAULT.as_uri())
site.healthy()
site.stop(1)
shutil.copytree(VAULT, TMP / "old")
site.start(1)
site.user("ann")
time.sleep(2)
site.stop(1)
shutil.rmtree(VAULT)
shutil.copytree(TMP / "old", VAULT)
site.start(1)
assert until(lambda: "gone back" in site.problems())


def resume_after_the_order() -> None:
    record = "groups/0/record"
    until(lambda: (VAULT / record).read_bytes() != (TMP / "old" / record).read_bytes())
    site.processes[1].send_signal(signal.SIGCONT)


if not CONTROL:
    site.processes[1].send_signal(signal.SIGSTOP)
    threading.Thread(target=resume_after_the_order, daemon=True).start()
done = site.cli("restore", "--config", site.config(1), "--all", "--yes", "--wait", "2m", check=False)
assert "is a copy" in done.stderr, done.stderr
verdict(
    not until(lambda: "decides nothing" in site.problems(), 10), f"the status says: {site.problems()[:150]}"
)
