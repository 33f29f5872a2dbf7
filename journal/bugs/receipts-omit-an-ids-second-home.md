# An auditor got one receipt twice for an ID with two homes

**Found by** a tester of this release's fixes. `ration audit receipts` left out the other answer, and exited 0.

**Cause.** It fetched each receipt by its ID alone.

**Fix.** It names the shard that listed or charged the job. A node of 0.4.0 ignores that.

**Test.** `TestAnAuditorGetsBothReceiptsOfAnIDWithTwoHomes`.
