"""The R example waits out a paused node on every job, where the other clients leave it within a second.

The node is a follower, and the first of R's URLs. The control pauses none.
"""

# known: racy

import signal
import subprocess

from lab import CONTROL, SRC, Cluster, verdict
from steps import healthy, members, visits

cluster = Cluster()
visits(cluster)
ann = cluster.user("ann")
cluster.nodes.insert(0, cluster.nodes.pop(members(healthy(cluster)["shards"][0])[1]))
if not CONTROL:
    cluster.signal(0, signal.SIGSTOP)
job = 'ration_query("SELECT COUNT(*) FROM visits", from="2026-01-01", to="2026-01-01", rho=0.1)'
script = f'source("{SRC}/examples/r/ration.R"); cat(system.time({job})[3])'
seconds = float(subprocess.check_output(["Rscript", "-e", script], env=cluster.env(ann)))
verdict(seconds < 10, f"a job from R took {seconds} s")
