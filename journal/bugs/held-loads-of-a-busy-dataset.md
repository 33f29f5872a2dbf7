# A busy dataset's held loads could not be settled in order

**Found by** a tester of held loads, in 0.6.0.

**How it showed.** Two loads of one day were held, and other sources made 1,400 loads. Once the first was accepted, the second was refused for undoing a later load.

**Cause.** The check searched the list of recent loads for a rival. If the dataset had forgotten any load since the hold, it took the accepted one for a rival.

**Fix.** Each commit marks the open held loads that it is a rival of, so the check needs no list. Nothing is stored: the marks follow from the catalog's entries.

**Test.** `TestHeldLoadsAreSettledInOrderAfterTheDatasetHasForgottenLoads`.
