"""A whole machine that is rolled back while its better-informed peer is down lets a cap be spent twice.

lib/rollback.py has the steps. The control doesn't restore the snapshot.
"""

# known: racy

from lab import verdict
from rollback import Rollback

sold = Rollback(pause=1).sold
verdict(sold <= 1, f"answers were released for rho {sold:g} on a day whose cap is 1")
