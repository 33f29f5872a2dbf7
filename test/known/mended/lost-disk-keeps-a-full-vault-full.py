"""Release 0.6.0 fills its vault with the parts of failed snapshots, and its nodes are started with this
release. Before they have made room, one of the three loses its disk and rejoins. All nodes are up, so the
parts must be deleted.

In the control that node is only killed and started again.
"""

# known: large
# known: needs 0.6.0

import time

import history_vault
import lab
import vault_site


def lose_a_disk(cluster):
    time.sleep(4)
    if lab.CONTROL:
        cluster.restart(2, wait=False)
    else:
        vault_site.lose_disks(cluster, [2])


lab.verdict(*history_vault.upgrade_on_a_full_bucket(meanwhile=lose_a_disk))
