"""A rollback loses a charge for good, and the cluster reports health, if the restored disk is then erased.

lib/rollback.py kills both holders of a charge straight after its reply, so the one that is not rolled back
has not yet saved that the charge is committed. It returns while the restored machine is down, and drops the
entry like any unfinished one. That machine comes back empty, so nobody can expose it. The control doesn't
restore the snapshot.
"""

# known: racy

import shutil

from lab import verdict
from rollback import Rollback
from steps import balance, folder, problems, until

fault = Rollback(pause=0)
cluster = fault.cluster
cluster.kill(fault.restored)
cluster.start(fault.witness)
assert until(lambda: cluster.http("GET", "/v1/jobs/second", fault.ann, node=fault.witness)[0] not in (0, 503))
shutil.rmtree(folder(cluster, fault.restored))
cluster.start(fault.restored)

assert until(lambda: not (said := problems(cluster, fault.away)) or "rolled back" in said)
said = problems(cluster, fault.away)
code, _ = cluster.http("GET", "/v1/jobs/first", fault.ann, node=fault.away)
verdict(
    code != 404 or "rolled back" in said,
    f"answers were released for rho {fault.sold:g}, the balance says "
    f"{balance(cluster, node=fault.away)['spent']}, a read of the first job gets {code}, "
    f"and the status says: {said or 'healthy'}",
)
