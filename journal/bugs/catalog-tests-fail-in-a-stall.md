# The catalog's tests failed if the machine stalled

**Found by** stopping the test process again and again, for 4.3 seconds each time.

**How it showed.** `TestAConfirmedChangeIsOnEveryNode` and others were told that the catalog had no reachable majority.

**Cause.** A change waits four seconds for its group, and a stall counts towards them.

**Fix.** In these tests a wait is a minute longer, unless the test has put the group out of reach.

**Cost.** One more setting that only tests use: `catalog.Config.Patience`.

**Test.** The package's tests, under those stops.
