"""A folder that 0.2.0 left under a mount point is taken for the node's disk in the upgrade.

The three nodes of the 0.2.0 cluster in test/upgrade start without their disks of answers, on mount
points where 0.2.0 once ran. They are replaced and removed. The control has bare mount points.
"""

import json
import zipfile

from lab import CONTROL, SRC, TMP, Cluster, verdict
from steps import healthy

DIR = TMP / "cluster"

with zipfile.ZipFile(SRC / "test/upgrade/testdata/0.2.0-with-public-test-keys.zip") as archive:
    archive.extractall(DIR)
old = json.loads((DIR / "record.json").read_text())
paid = [job for job in old["Ended"] if job["Status"] == 200]

for answers in DIR.glob("data/*/answers"):
    answers.rename(answers.with_suffix(".disk"))
    if not CONTROL:
        (answers / "index").mkdir(parents=True)
        (answers / "format.1").touch()
cluster = Cluster(shards=2)
healthy(cluster)

for node in range(3):
    added = json.loads(cluster.cli("cluster", "add", "--dir", DIR, "--replace", node + 1, "--json").stdout)
    command = ["ration", "node", "--config", added["config"]]
    cluster.nodes.append({"url": added["url"], "pid": 0, "command": command})
    cluster.start(3 + node)
    healthy(cluster)
    removal = cluster.cli("cluster", "remove", node + 1, "--wait", "1m", check=False)
    if removal.returncode:
        assert "--lose" in removal.stderr, removal.stderr
        verdict(True, "the removal is refused")
healthy(cluster)

codes = [
    cluster.http("PUT", f"/v1/jobs/{job['ID']}", old["AnalystToken"], job["Request"], 3)[0] for job in paid
]
assert set(codes) <= {200, 503}, codes
verdict(
    503 not in codes,
    f"three nodes were removed with no --lose, and {codes.count(503)} of {len(paid)} retries get 503",
)
