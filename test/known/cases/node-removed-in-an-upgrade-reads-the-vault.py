# known: slow
# known: needs 0.4.0
"""A node whose removal is forced during the upgrade from 0.4.0 can read the vault until that upgrade ends.

Promise: a removed node reads nothing that is written later.

Trigger: node 4 is removed with `--lose secrecy` while node 3 still runs 0.4.0. A plain removal must be
refused then. The control upgrades node 3, and needs no flag.

Cause: a node of 0.4.0 could not read files under a new key, so none is made yet (awaitsVaultKey in
internal/server/node/keys.go).
"""

from lab import CONTROL, TMP, verdict
from upgrade_site import BIN, PREVIOUS, Site

site = Site(PREVIOUS, 4, "--vault", (TMP / "vault").as_uri())
site.healthy()


def upgrade(n: int) -> None:
    site.stop(n)
    site.start(n, BIN)
    site.healthy()


upgrade(1)
upgrade(2)
site.cli("cluster", "drain", 4)
remove = "cluster", "remove", 4, "--url", "https://" + site.host(1)
refusal = site.cli(*remove, check=False).stderr
assert "until nodes [3] are upgraded" in refusal, refusal
if CONTROL:
    upgrade(3)
    site.cli(*remove)
else:
    site.cli(*remove, "--lose", "secrecy")
site.user("later")
drill = site.cli("vault", "drill", "--config", site.config(4), check=False, binary=BIN)
verdict(
    "key was replaced" in drill.stderr,
    f"a drill with that node's folder says: {(drill.stdout + drill.stderr).strip().splitlines()[-1][:120]}",
)
