# A job needed a shard for ever, because a lookup had once led there

**Found by** the review of [one meaning](../one-meaning.md), and listed as a known issue since.

**How it showed.** After an update of a lookup had moved a query's day to another shard, each new job got 503 while the first shard was down. After 64 updates it needed every shard of its range.

**Cause.** The earlier home tells the others of its IDs within a second, but nothing recorded that it had.

**Fix.** The update's command, or later the catalog's leader, [has every home settle](../intents.md), and records that in the catalog. A retry then meets its claim at the new home. This needs no vault, and saves each such job a read on every other shard of its range.

**Tests.** `test/known/mended/job-waits-for-its-earlier-home.py`, which also demands that a retry does not pay, and `TestAHomeSettlesOnlyOnceNoRestoreCanForgetItsIDs`.
