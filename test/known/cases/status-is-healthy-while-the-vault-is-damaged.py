# known: racy
"""The status says healthy while files in the vault are damaged, so that a restore would lack their rows.

Promise: healthy means that the cluster can be restored.

Trigger: the store damages files, and keeps their names, lengths and times. The control leaves them alone.

Cause: only reading a file shows that. The nodes read 16 MiB at a time, at most every 30 seconds, and about
12 GB a day (internal/server/node/vaultscrub.go). So this small vault is soon mended, and a large one is not.
"""

import os
import time

from lab import CONTROL, TMP, verdict
from upgrade_site import BIN, Site, schema, until

VAULT, DAY = TMP / "vault", "2026-01-01"
site = Site(BIN, 1, "--vault", VAULT.as_uri())
site.healthy()
site.create(schema({"age": {"type": "integer", "min": 0, "max": 110}}))
site.load("visits", "patient_id,visit_date,age", [(p, DAY, 30) for p in range(1, 101)], DAY, DAY)
assert until(lambda: not any(site.data(1).rglob("*.parcel")))
for file in (VAULT / "segments").rglob("*"):
    if file.is_file() and not CONTROL:
        was = file.stat()
        file.write_bytes(bytes(was.st_size))
        os.utime(file, ns=(was.st_atime_ns, was.st_mtime_ns))
time.sleep(2)
drill = site.cli("vault", "drill", "--config", site.config(1), check=False)
problems = site.problems()
verdict(
    drill.returncode == 0 or bool(problems),
    f"a drill exits with {drill.returncode}, and the status says {problems or 'healthy'}",
)
