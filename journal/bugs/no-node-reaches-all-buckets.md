# A paid job waited while no one node reached all of its buckets

**Found by** reading, as a limit of [an earlier fix](leaders-links-strand-queued-job.md). The store's simulation showed it.

**How it showed.** Of four nodes with one replica, two pairs had their links cut. Each node said that a job could be charged, and none could scan.

**Cause.** Each bucket counts as in reach if some node reaches it, but a scan asked only the holders that its own node reaches.

**Fix.** A scan asks such a bucket's keepers through the node that has found them. Any node can already pass a scan on.

**Cost.** Those buckets are scanned one after another.

**Test.** `TestAScanEndsThoughNoNodeReachesAllOfItsBuckets`.
