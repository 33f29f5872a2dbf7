# An excerpt paid after an update of another column

**Found by** a tester of the clients.

**How it showed.** After `ward` gained a value, one row of an answer by `sex` cost as much as a new answer.

**Cause.** A whole answer was filed under a hash of all of its table's columns.

**Fix.** The hash covers the table as it was first declared, and the changes to the columns that the plan reads. It is the same as before for a table that was never updated.
A job also looks under the earlier hash, so the answers that 0.4.0 filed are still found. It cost nothing.

**Test.** `TestAnExcerptOutlastsOnlyUpdatesOfOtherColumns`.
