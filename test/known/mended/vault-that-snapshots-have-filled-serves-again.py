"""Release 0.6.0 fills its vault with the parts of failed snapshots, until the bucket takes no write at all.
Its nodes are then stopped, and started with this release. They must make room, and answer jobs again.

The control's bucket fails no write until it is full.
"""

# known: large
# known: needs 0.6.0

import history_vault
import lab

lab.verdict(*history_vault.upgrade_on_a_full_bucket(is_filled=not lab.CONTROL))
