"""A rollback loses a charge for good, and the cluster reports health, if its other holder loses its disk.

lib/rollback.py has the steps of the rollback. The one node that knows better then comes back empty. The
control doesn't restore the snapshot.
"""

# known: racy

import shutil

from lab import verdict
from rollback import Rollback
from steps import balance, folder, problems, until

fault = Rollback(pause=0)
cluster = fault.cluster
shutil.rmtree(folder(cluster, fault.witness))
cluster.start(fault.witness)

assert until(lambda: not (said := problems(cluster, fault.away)) or "rolled back" in said)
said = problems(cluster, fault.away)
code, _ = cluster.http("GET", "/v1/jobs/first", fault.ann, node=fault.away)
verdict(
    code != 404 or "rolled back" in said,
    f"answers were released for rho {fault.sold:g}, the balance says "
    f"{balance(cluster, node=fault.away)['spent']}, a read of the first job gets {code}, "
    f"and the status says: {said or 'healthy'}",
)
