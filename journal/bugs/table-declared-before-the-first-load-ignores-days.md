# A shared table that was declared before the first load ignored --days

**Found by** a tester of this release's fixes.

**How it showed.** After `--days 7` on an empty dataset, all 60 days of the first load paid.

**Cause.** The fix that gave an order [a first day](shared-tables-spent-wrongly.md) had no day to count from, and so covered every day.

**Fix.** Such an order covers the newest N days at any time, as in 0.4.0. Counting from the first load would have every later part of a backfill pay.

**Cost.** Until it is declared again, a load of more than N days buys it only for the newest N. That spends too little, which can be made up, and never too much.

**Test.** `TestADeclarationBeforeTheFirstLoadSparesItsHistory`.
