"""A restore forgets a job that got 202 while the vault was out of reach. The job has spent nothing.

Promise: a job that the cluster has accepted can be fetched by its ID.

Trigger: the vault goes away, a job gets 202, and the site is lost. In the control the vault is back first.

Cause: only the nodes' disks had the job.
"""

import itertools
import shutil
import signal

from lab import CONTROL, TMP, verdict
from upgrade_site import BIN, Site, schema, until

VAULT, DAY = TMP / "vault", "2026-01-01"
site = Site(BIN, 1, "--vault", VAULT.as_uri(), "--shards", 1)
site.healthy()
site.create(schema({"age": {"type": "integer", "min": 0, "max": 110}}))
site.load("visits", "patient_id,visit_date,age", [(1, DAY, 30)], DAY, DAY)
site.healthy()
VAULT.rename(TMP / "away")
names = (f"job{number}" for number in itertools.count())


def accepted() -> str:
    """The first jobs of an outage are charged before it is noticed, and get 503."""
    name = next(names)
    code, _ = site.job(name, "SELECT COUNT(*) FROM visits", DAY, DAY, wait=1, seconds=0, rho=0.001)
    return f"/v1/jobs/{name}" if code == 202 else ""


job = until(accepted)
assert job
if CONTROL:
    (TMP / "away").rename(VAULT)
    assert until(lambda: site.http("GET", job)[0] == 200)
site.stop(1, signal.SIGKILL)
if not CONTROL:
    (TMP / "away").rename(VAULT)

site.dir = shutil.copytree(site.dir, TMP / "new", ignore=shutil.ignore_patterns("mark*"))
site.install(1)
site.start(1)
site.cli("restore", "--config", site.config(1), "--all", "--yes", "--wait", "2m")
site.healthy()
code = until(lambda: (got := site.http("GET", job)[0]) != 503 and got)
verdict(code != 404, f"after the restore the job gets {code}")
