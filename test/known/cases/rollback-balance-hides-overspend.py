"""After a rollback is recovered, a day's balance stops at its cap, although more was spent.

lib/rollback.py spends a cap twice. The node that knows of the first charge then returns, and the status
reports the loss. The control doesn't restore the snapshot.
"""

# known: racy

import time

from lab import CONTROL, verdict
from rollback import Rollback
from steps import balance, problems, until

fault = Rollback(pause=2)
cluster = fault.cluster
cluster.start(fault.witness)
if not CONTROL:
    assert until(lambda: "lost committed entries" in problems(cluster, fault.away))
    # The lost job can be read once its charge has been put back.
    assert until(lambda: cluster.http("GET", "/v1/jobs/first", fault.ann, node=fault.away)[0] == 200)
    time.sleep(1)
spent = balance(cluster, node=fault.away)["spent"]
verdict(spent == fault.sold, f"answers were released for rho {fault.sold:g}, and the balance says {spent}")
