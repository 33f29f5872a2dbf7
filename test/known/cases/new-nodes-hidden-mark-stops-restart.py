"""A new node that starts before its mark's disk is mounted serves until its next restart, and then waits.

It began its mark on the mount point, where the disk then hid it. The control mounts the disk first.
"""

# known: racy

import re
import shutil

from lab import CONTROL, TMP, Cluster, verdict
from steps import folder, healthy, problems, until

cluster = Cluster()
healthy(cluster)
cluster.kill(2)
config, point = folder(cluster, 2, "config"), folder(cluster, 2, "marks")
shutil.rmtree(folder(cluster, 2))
for file in [*config.glob("mark*"), *config.glob("joined.*")]:
    file.unlink()
settings = config / "node.yaml"
settings.write_text(re.sub("mark_file:.*", f"mark_file: {point}/mark", settings.read_text()))
cluster.start(2)
assert until(lambda: any(config.glob("joined.*")), 40)
if not CONTROL:
    point.rename(TMP / "hidden")
    point.mkdir()
healthy(cluster)
cluster.kill(2)
cluster.start(2)
until(lambda: "mark_file is missing" in problems(cluster), 10)
said = problems(cluster)
verdict("mark_file is missing" not in said, f"after a restart the status says: {said or 'healthy'}")
