# An erased patient came back under the other sign

**Found by** a tester of erasures.

**How it showed.** A first load showed no sign of 64-bit IDs. A steward erased a patient whose ID had one. A later export wrote that ID with none, and its rows were stored.

**Cause.** An erasure recorded its sign only before the first load. Rows of an earlier release may have the other sign, and a list would then have barred their feed for good.

**Fix.** Any erasure records it, once every node is upgraded. If the feed has the other sign, the list has missed its patients, and only that stop shows it. [One trusted load](trusted-sign-stops-again.md) now ends the stop.

**Cost.** A misspelt list, given before any load has recorded the sign, stops the feed until a steward acts. The dataset then has no check of signs, as in 0.4.0.

**Test.** `TestAnErasedPatientDoesNotReturnWithTheOtherSign`.
