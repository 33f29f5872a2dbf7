# A shared table that was declared before the first load ignored --days

**Found by** a tester of this release's fixes.

**How it showed.** After `--days 7` on an empty dataset, all 60 days of the first load paid.

**Cause.** The fix that gave an order [a first day](shared-tables-spent-wrongly.md) had no day to count from, and so covered every day.

**Fix.** Such an order covers the newest N days at any time, as in 0.4.0. Counting from the first load would have every later part of a backfill pay.

**Second fix.** The next tester found that a later load of a week then bought it for only the newest N days. The buyer now gives the order its first day when it sees a load that is no part of the history: one that adds under 28 days, or follows on from a day in the last 92. It does so for the orders of 0.4.0 too. A further tester found that another table's load could end the history, or hide its end. So only the days of the order's own table count, also when it is declared after a load.

**Third fix.** A backfill in parts of under 28 days then paid on every day after its first part. A part's size can't tell a backfill from a feed, but its pace can. So an old history now ends with a load that adds at most twice as many days as have passed since the one before.

**Cost.** A feed of days over three months old that is replayed quickly counts as a backfill. Declaring the table again buys the days that it skipped. If every node stops just after that load, the next one counts, and the days between may not buy.

**Test.** `TestADeclarationBeforeTheFirstLoadSparesItsHistory`, `TestADeclarationBeforeTheFirstLoadCoversEveryDayAfterTheHistory`.

A tester of the third fix found that a feed which sends last week again just before each new one stayed a backfill. The pace now goes by the days' first loads, but only in a dataset of one table, since the next tester had a backfill pay at another table's pace. With several tables such a feed is **still** taken for a backfill, and buys too little. Neither case has a test.
