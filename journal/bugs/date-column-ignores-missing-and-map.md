# A date column ignored `missing`, `map` and `other`

**Found by** a tester of loads. Release 0.4.0 has it.

**How it showed.** With `format: YYYYMMDD` and `missing: ["19700101"]`, open spans were stored as ending in 1970, and their members were missing from later years. The report listed no problem.

**Cause.** Dates knew only the ISO dates in `missing`, though the schema took all three settings. And nothing noticed a span that ends before it starts.

**Fix.** Dates honour all three, and a date in `missing` may have the column's format. The report counts spans that end before they start. A load stops if they are over a third of its file, and at least five. Fewer load, since payers void spans in that way.

**Cost.** Rows that are stored keep their wrong dates until they are loaded again. Such a column is now read otherwise, so an append to an older day stops where it may be repeating a row.

A tester of this fix then doubled rows that the old command had loaded after the upgrade. Upgraded nodes now refuse that command for such a table. The fix had also dropped spans whose start is in `missing`, and they are stored again.

**Tests.** `TestTheOldCommandLoadsNoDatesThatItMisreads`, `TestADateColumnHonoursMissingMapAndOther` and `TestSpansThatEndBeforeTheyStartAreReportedAndManyStopALoad`.
