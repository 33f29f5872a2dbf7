"""Three nodes lose their disks while their spare is down, and all is restored. The spare then returns with
its disk.

The status calls it node_shut_out, and the script follows that problem's remedy. In the control the spare
returns with an empty disk.
"""

# known: slow

import json
import shutil
import time

from lab import BIN, CONTROL, TMP, verdict
from upgrade_site import Site, until

site = Site(BIN, 3, "--shards", 1, "--vault", (TMP / "vault").as_uri())
site.healthy()
site.cli("cluster", "add", "--dir", site.dir, site.host(4), "--spare")
site.install(4)
site.cli("disk", "new", "--config", site.config(4))
site.start(4)
site.healthy()
ann = site.user("ann")
time.sleep(2)
site.kill_all()
site.cli("vault", "admit", "--dir", site.dir)
for n in (1, 2, 3, 4) if CONTROL else (1, 2, 3):
    shutil.rmtree(site.data(n))
    site.install(n)
for n in (1, 2, 3):
    site.start(n)
time.sleep(3)
site.cli("restore", "--config", site.config(1), "--all", "--yes", "--wait", "1m")
site.cli("user", "revoke", "ann", "--retry-for", "1m")
if CONTROL:
    site.cli("disk", "new", "--config", site.config(4))
site.start(4)
assert CONTROL or until(lambda: "another founding or restore" in str(site.problems(1)))
remedies = str(
    [
        problem["remedy"]
        for problem in json.loads(site.cli("status", "--json", check=False).stdout)["problem_details"]
    ]
)
site.stop(4)
if "empty its data_dir" in remedies:
    shutil.rmtree(site.data(4))
site.start(4)
if "disk new" in remedies:
    assert until(lambda: not site.cli("disk", "new", "--config", site.config(4), check=False).returncode)
serves = until(lambda: site.http("GET", "/v1/me", ann, node=4)[0] == 401 and not site.problems(1), 90)
verdict(serves, f"after the remedy {remedies}, the status says {site.problems(1) or 'healthy'!r}")
