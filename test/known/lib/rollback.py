"""The fault that the cases about rollbacks share."""

import signal
import time

from lab import CONTROL, Cluster
from steps import charged, copy_machine, healthy, members, restore_machine, spend, visits


class Rollback:
    """Of three nodes, `away` is down while `witness` and `restored` sell a day's whole cap.

    Both are killed `pause` seconds after the reply. `restored` goes back to a snapshot from before the job
    (but not in the control) and meets `away`, and the cap is asked for again. `witness` is left down.
    """

    def __init__(self, pause: float) -> None:
        self.cluster = cluster = Cluster()
        visits(cluster)
        self.ann = cluster.user("ann")
        self.witness, self.restored, self.away = members(healthy(cluster)["shards"][0])
        cluster.kill(self.away)
        cluster.kill(self.restored)
        copy_machine(cluster, self.restored)
        cluster.start(self.restored)

        self.sold = charged(spend(cluster, self.ann, "first", node=self.witness))
        time.sleep(pause)
        cluster.signal(self.restored, signal.SIGSTOP)
        cluster.kill(self.witness)
        cluster.kill(self.restored)
        assert self.sold == 1

        if not CONTROL:
            restore_machine(cluster, self.restored)
        cluster.start(self.restored)
        cluster.start(self.away)
        second = spend(cluster, self.ann, "second", node=self.away)
        assert second[0] not in (0, 503), second
        self.sold += charged(second)
