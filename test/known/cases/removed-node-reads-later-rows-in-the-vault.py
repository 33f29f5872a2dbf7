# known: slow
"""A removed node's configuration folder still decrypts the vault, with rows and answers from after its
removal.

Promise: a removal is final (O8), and the vault is encrypted against those who are not of the cluster (V3). O8
admits the exception.

Trigger: node 4 is removed and the receipt key is rotated. Only then is the first dataset created.

Cause: the vault's key is derived from the cluster's first receipt key, and is never replaced
(internal/vault/encrypt.go).

The control uses the folder of another cluster's node, with the same vault.yaml.
"""

import shutil

from defaults_steps import attach, await_vault, run
from lab import CONTROL, PORT, TMP, Cluster, verdict
from steps import charged, folder, spend, visits

c = Cluster(nodes=4)
attach(c)
kept = TMP / "kept"
shutil.copytree(
    folder(Cluster(1, 1, 1, PORT + 20, "other"), 0, "config") if CONTROL else folder(c, 3, "config"), kept
)
shutil.copy(folder(c, 3, "config") / "vault.yaml", kept)
c.cli("cluster", "drain", 4)
c.cli("cluster", "remove", 4)
c.kill(3)
c.nodes.pop()
c.cli("cluster", "rotate-key")
visits(c)
assert charged(spend(c, c.admin, "job"))
await_vault(c)

done = run(c, "vault", "drill", "--config", kept)
verdict(
    done.returncode != 0,
    f"a drill with that folder exits {done.returncode}: "
    f"{(done.stdout + done.stderr).strip().splitlines()[-1]}",
)
