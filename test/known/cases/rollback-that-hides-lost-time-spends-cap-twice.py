"""A machine that is rolled back with its memory lets a cap be spent twice, if the peer that knows is away.

The hypervisor must set the machine's clock of uptime forward, or the node notices the time that it lost.
The snapshot must also be under ten minutes old.
lib/rollback.py has the steps. The control doesn't restore the snapshot.
"""

from lab import verdict
from rollback import Rollback

fault = Rollback(pause=1)
verdict(
    fault.sold <= 1,
    f"answers were released for rho {fault.sold:g} on a day whose cap is 1, after {fault.waited:.0f} seconds",
)
