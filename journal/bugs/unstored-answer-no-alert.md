# With every node draining, nobody tried again to store a paid answer

**Found by:** A trial of leads in the tools.

**How it showed:** All three nodes were being replaced. A paid answer had no copy, and no alert fired.

**Cause:** Unfinished jobs were given only to active nodes, and the alert counts failed tries.

**Fix:** If no active node is up, draining ones are given the job. Their tries fail until a new node runs, which raises the alert.

**Test:** `TestDrainingNodesAreGivenJobsOnlyIfNoOtherIsUp` in `internal/ledger/client`.
