"""After a copy of the vault was mounted for a while, the true vault counts as old, and must be rebuilt.

Promise: the cluster catches up by itself once its vault is back.

Trigger: a copy is mounted in which a shard's record is old, and the catalog's is current, as in one that
is under a minute old. A user is added, and the true vault is put back. In the control both records are old.

Cause: each group judges only its own record (judge in internal/shipping/shipper.go), so the catalog goes on
in the copy. Any entry will do, such as the barrier that follows a pause or a refused restore.
"""

import shutil
import time

from lab import CONTROL, TMP, verdict
from upgrade_site import BIN, Site, until

VAULT = TMP / "vault"
site = Site(BIN, 1, "--vault", VAULT.as_uri(), "--shards", 1)
site.healthy()
site.stop(1)
shutil.copytree(VAULT, TMP / "old")
site.start(1)
for name in "ann", "bob":
    site.user(name)
    site.cli("user", "revoke", name)  # which the shard logs too
    time.sleep(1)
site.stop(1)
shutil.copytree(VAULT, TMP / "true")
for group in (0, 1) if CONTROL else (1,):
    shutil.copy(TMP / f"old/groups/{group}/record", VAULT / f"groups/{group}/record")
site.start(1)
assert until(lambda: "gone back" in site.problems())
for name in () if CONTROL else ("cy", "di"):
    site.user(name)
    time.sleep(1)
site.stop(1)
shutil.rmtree(VAULT)
(TMP / "true").rename(VAULT)
site.start(1)
until(lambda: "gone back" in (said := site.problems()) or (CONTROL and not said))
verdict("gone back" not in site.problems(), f"with the true vault back: {site.problems() or 'healthy'}")
