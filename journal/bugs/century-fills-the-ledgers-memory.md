# A century of days filled the ledger's memory

**Found by** a tester of long histories.

**How it showed.** 900 analysts each counted the patients of a dataset with days from 1900 on. A node of 1,024 MB then used 1,340 MB, a balance waited for 7 seconds, and a restart took 7 seconds and 1,133 MB.

**Cause.** Each analyst had an account of over 500 bytes, and a stored record, on each run of 28 days that they had asked about. That was 1.5 million of each.

**Fix.** [Accounts are curves.](../accounts-as-curves.md) The same node now peaks at 482 MB, no balance waits, and a restart takes 1 second and 277 MB.

**Tests.** `TestAClaimOnACenturyTakesAsLittleAsOneOnAWeek`, `TestCurvesAgreeWithAPlainTallyAcrossSavepoints`, and `test/known/mended/long-history-fills-the-ledgers-memory.py`.
