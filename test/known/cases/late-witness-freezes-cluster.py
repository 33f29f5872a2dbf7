"""After a rollback, mounting the late disk of the node that knows better freezes the shard.

lib/rollback.py restores a machine unnoticed. The node that knows better starts on an empty folder, and gets
its vote there. It leaves that for its disk, which exposes the restored machine before the node votes again.
The control doesn't restore the snapshot.
"""

# known: racy

import signal

from lab import verdict
from rollback import Rollback
from steps import folder, healthy, problems, until

fault = Rollback(pause=2)
cluster = fault.cluster
data = folder(cluster, fault.witness)
disk = data.rename(data.with_name("disk"))
cluster.start(fault.witness)
healthy(cluster)
cluster.signal(fault.witness, signal.SIGSTOP)
data.rename(data.with_name("mount-point"))
disk.rename(data)
cluster.signal(fault.witness, signal.SIGCONT)

assert until(lambda: not (said := problems(cluster, fault.away)) or "frozen" in said or "has put" in said)
said = problems(cluster, fault.away)
verdict("frozen" not in said, f"every disk is mounted, and the status says: {said or 'healthy'}")
