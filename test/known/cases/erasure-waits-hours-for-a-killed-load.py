# known: slow
# known: racy
"""An erased patient's rows stay on the nodes for hours if a load of them was killed.

Promise: an erasure is complete once no copy is left, and a healthy cluster gets there in minutes.

Trigger: `ration load` is killed after its first upload. The control lets it end.

Cause: a node keeps the parcels of a load that may yet commit for a lease of six hours
(loadsThatMayCommit in internal/store/segmentstore/maintain.go), and an erasure does not end that load.

PATIENCE is how many seconds to wait.
"""

import json
import os
import time

from lab import CONTROL, spawn, verdict, write
from upgrade_site import BIN, Site, days, schema, until

DAYS, HEADER = days("2026-01-01", 200), "patient_id,visit_date,age"
site = Site(BIN, 1)
site.healthy()
site.create(schema({"age": {"type": "integer", "min": 0, "max": 110}}))
site.load("visits", HEADER, [(p, "2025-12-31", 30) for p in range(1, 101)], "2025-12-31", "2025-12-31")
rows = "".join(f"{5000 * n + p},{day},30\n" for n, day in enumerate(DAYS) for p in range(1, 5001))
os.environ.update(
    RATION_URL="https://" + site.host(1), RATION_TOKEN=site.admin, RATION_CA=str(site.dir / "client-ca.pem")
)
file = write("large.csv", f"{HEADER}\n{rows}")
loader = spawn([BIN, "load", "visits", file, "--from", DAYS[0], "--to", DAYS[-1]], "load.log")
before = set(site.data(1).rglob("*.parcel"))
while loader.poll() is None and (CONTROL or set(site.data(1).rglob("*.parcel")) <= before):
    time.sleep(0.001)
loader.kill()
assert loader.wait() in (0, -9)

site.cli("erase", "visits", "--patients", write("erased.csv", "patient_id\n1\n"))
site.healthy()
is_complete = until(
    lambda: json.loads(site.cli("erase", "visits", "--status", "--json", check=False).stdout)["complete"],
    int(os.environ.get("PATIENCE", "60")),
)
verdict(bool(is_complete), site.cli("erase", "visits", "--status", check=False).stdout.strip())
