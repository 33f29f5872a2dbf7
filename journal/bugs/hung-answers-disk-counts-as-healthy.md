# A hung disk of answers counted as healthy

**Found by** a tester of failing disks.

**How it shows.** A node stored no answer, and the status said healthy for good.

**Cause.** The status was that of the last round of maintenance that ended, and only an error was a fault.

**Fix.** The writers' lock tells how long it has been held, as the catalog's does. After 30 seconds that is a fault.

**Test.** `TestAWriteThatHangsIsAFaultUntilItEnds`
