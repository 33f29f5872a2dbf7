# An erased patient came back under the other sign

**Found by** a tester of erasures.

**How it showed.** A first load showed no sign of 64-bit IDs. A steward erased a patient whose ID had one. A later export wrote that ID with none, and its rows were stored.

**Cause.** An erasure recorded its sign only before the first load. Rows of an earlier release may have the other sign, and a list would then have barred their feed for good.

**Fix.** Any erasure records it, once every node is upgraded. If the feed has the other sign, the list has missed its patients, and only that stop shows it. One trusted load by a steward ends the stop.

At first that load recorded both signs, and a tester's next misspelt list erased nobody. So a sign that only a list has shown is marked, and gives way to the load's.

**Cost.** A misspelt list, given before any load has recorded the sign, stops the feed until a steward acts.

**Tests.** `TestAnErasedPatientDoesNotReturnWithTheOtherSign`, `TestAMisspeltListEndsNoCheckOfSigns` and `TestATokensLoadConfirmsTheSignOfAList`.
