# A shard that had been frozen charged a revoked user's job

**Found by** a trial of the fixes for stale copies. Two nodes ran before their disks were mounted, so a revocation did not wait for their shard.
They came back with their disks while the catalog's nodes were away, and the user's waiting job spent 0.85 of the cap.

**Cause.** A revocation takes "frozen" for final, and a disk that is mounted late can now be used again. The nodes' marks showed that their
catalogs were behind, but that kept only clients away.

**Fix.** A shard's leader decides nothing while its node's catalog is behind its mark. A shard is skipped only if every node answers, so each has marked the revocation.

**Cost.** If all of its replicas are behind, the shard stalls until any peer gives one the entries. [At first one was enough](damaged-mark-leader-stalls-shard.md).

**Test.** `TestALeaderDecidesNothingOnAnOlderCatalogThanItsNodeHasHad`.
