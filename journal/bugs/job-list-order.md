# Jobs that an index missed were listed by their IDs

**Found by:** A trial of the ledger and scheduler.

**How it showed:** Six jobs sent while their analyst's index was away were listed in the reverse order of their IDs.

**Cause:** A home kept the listings that it owed under the job's ID, and sent them in that order.

**Fix:** They are kept under their time of arrival. A page is also sorted by that time, since homes catch up one after another.

**Test:** `TestAnIndexCatchesUpAndListsNewestFirst` in `internal/ledger/leader`, whose IDs used to be in order by chance.

**Cost:** Missed jobs of several homes can still fall on the wrong side of a page's end.
