"""A machine that outlives a restore shows a dataset's schema to a token that was revoked since.

Promise: once a revocation succeeds, the token is refused by every node that can confirm its catalog.

Trigger: a cluster is restored on a new machine, where a user is revoked. The old machine then runs, and
reaches neither the new one nor the vault. In the control the user is revoked before the restore.

Cause: the old machine is a majority of its own catalog, and sees only an outage of the vault, in which
reads go on.
"""

import shutil

from lab import CONTROL, TMP, verdict
from upgrade_site import BIN, Site, schema, until

VAULT = TMP / "vault"
site = Site(BIN, 1, "--vault", VAULT.as_uri(), "--shards", 1)
site.healthy()
site.create(schema({"age": {"type": "integer", "min": 0, "max": 110}}))
token = site.user("ann")
if CONTROL:
    site.cli("user", "revoke", "ann", "--retry-for", "2m")
site.healthy()
site.stop(1)

# The two machines take turns at one address, and each has its own folders.
old = site.dir
site.dir = shutil.copytree(old, TMP / "new", ignore=shutil.ignore_patterns("mark*"))
site.install(1)
site.start(1)
site.cli("restore", "--config", site.config(1), "--all", "--yes", "--wait", "2m")
site.healthy()
site.cli("user", "revoke", "ann", "--retry-for", "2m")
site.stop(1)

site.dir = old
VAULT.rename(TMP / "away")
site.start(1)
code = until(lambda: (got := site.http("GET", "/v1/datasets/visits", token)[0]) in (200, 401) and got, 120)
verdict(code != 200, f"the old machine gives the revoked token {code or 503}")
