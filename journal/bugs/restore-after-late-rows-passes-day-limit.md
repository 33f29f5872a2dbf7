# A restore kept other days than the lost ones had

Found by a trial of the fixes to loading. After late rows, or days loaded out of order, a restore from the same source gave patients six days in a row under a burst of 3.

**Cause.** Which days a patient keeps depends on the order in which rows came. A restore kept the earliest, and the record of the others was gone.

**Fix.** A lost day counts against everybody whom the restoring file has on it. A row is kept only if its day fits with all of those counted, which is
safe whichever were really kept. The rest are listed in the block as doubted, so that later loads count them too. One load must restore all lost days,
which replaces the rules about their order.

**Tests.** `TestRestoredDaysCountAgainstAllWhoMayHaveBeenKeptOnThem` and `TestARestoreKeepsTheLimitWhicheverDaysWereKeptBefore`.

| Set aside | Why |
|---|---|
| Keep a hash of the record in the catalog, and take only a restore that matches | After nightly late rows no file would match, so the days would be gone for good. |
| Count a lost day against every patient | Nobody could be kept on a run of lost days longer than the burst, nor for weeks after it. |
| Repeat the old choice if the catalog shows loads in order | A new row on an earlier day, or a new first day, changes that choice too. |

**Cost.** Patients whose lost days don't all fit lose those days, even if they were first loaded in order. The loader counts doubted days, and the node's check doesn't.
The upload, the record and block format 5 carry the list.

That left [the patients whom the restoring file lacks](restore-forgets-kept-days.md).

A second reader saw both tests, and `TestOnlyALoadThatRestoresAllLostDaysGoesOnWithoutThem`, fail without the fix.
