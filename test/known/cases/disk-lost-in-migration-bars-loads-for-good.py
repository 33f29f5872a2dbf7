# known: slow
# known: needs 0.3.0
# known: racy
"""If some rows lose every copy in the middle of a migration, the dataset never takes a load or an erasure
again.

Promise: a dataset with a lost day moves once that day is loaded again (O25), and lost days can be loaded
again (V35, D34).

Trigger: with --replicas 1, a node that has only rows loses its disk after the catalog has listed the
migration's parcels, and before their first checkpoint. With three replicas it takes the disks of one bucket's
keepers. The steward still has the file.

With --control the same disk is lost just after the migration.

Cause: from that entry on the dataset is OnSegments, so Migrator.BeforeLoad and MigrateAll
(internal/store/migration) leave it alone. It also KeepsBlocks until a checkpoint that needs the lost parcels,
so ticket.check (internal/server/upload) refuses the only thing that could give them up, which is a load.
"""

import shutil
import time

from lab import CONTROL, verdict, write
from upgrade_site import PREVIOUS, Site, days, schema, until

DAYS, HEADER = days("2026-01-01", 100), "patient_id,visit_date,age"
rows = [(p, day, 30) for day in DAYS for p in range(1, 101)]
site = Site(PREVIOUS, 4, "--replicas", 1)
site.healthy()
site.create(schema({"age": {"type": "integer", "min": 0, "max": 110}}))
site.load("visits", HEADER, rows, DAYS[0], DAYS[-1])
status = site.healthy()
victim = next(node["id"] for node in status["nodes"] if node["replicas"] == 0)
leader = status["catalog"]["leader"]


def version() -> int:
    code, reply = site.http("GET", "/v1/catalog", node=leader)
    return reply["version"] if code == 200 else 0


time.sleep(2)
before = version()
site.cold_upgrade()
if CONTROL:
    site.healthy()
else:
    deadline = time.time() + 60
    while (
        version() < before + 2 and time.time() < deadline
    ):  # one entry raises the release, and the next lists the parcels
        time.sleep(0.01)
site.stop(victim, 9)
shutil.rmtree(site.data(victim))
site.data(victim).mkdir()
site.cli("disk", "new", "--config", site.config(victim))
site.start(victim)
assert until(lambda: all("is lost" in site.problems(n) for n in site.ids)), site.problems()

flags = ["--allow-fewer", "--retry-for", "10s"]
loads = [
    site.load("visits", HEADER, rows, DAYS[0], DAYS[-1], *flags, *more, check=False)
    for more in ([], ["--restore", "all"], [])
]
erase = site.cli(
    "erase", "visits", "--patients", write("erased.csv", "patient_id\n1\n"), "--retry-for", "5s", check=False
)
code, reply = site.job("all", "SELECT COUNT(*) FROM visits", DAYS[0], DAYS[-1], rho=5000, wait=5, seconds=10)
count = reply["rows"][0][0] if code == 200 else f"{code} {reply['reason']['code']}"
verdict(
    count == 9900,
    f"three loads of the whole file exit with {[one.returncode for one in loads]} "
    f"({loads[-1].stderr.strip()[:110]!r}), an erasure with {erase.returncode}, "
    f"and a count that should be 9900 gives {count}. The status ends: {site.problems()[-200:] or 'healthy'}",
)
