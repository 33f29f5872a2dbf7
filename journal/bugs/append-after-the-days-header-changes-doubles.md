# An append doubled visits after the day's header changed

**Found by** a tester of loads. Release 0.4.0 has it.

**How it showed.** An update took the day from another header. The next file overlapped the last, and each visit was stored again under its new day, with exit 0. The table had no key.

**Cause.** Rows that an update may have changed were looked for only under the same patient and day.

**Fix.** Without a key, an append that adds rows stops if it covers a day that existed under another reading of days or patients, and that its source has not replaced since, unless it repeats all of that day's rows. So a header that was only renamed stops no overlapping file.

At first any later append ended the guard, and a tester of the fix then doubled the rows with the next.

**Cost.** Late rows for such a day need `--repeats keep` until it is loaded whole. A row whose old day is outside the load's range needed [another fix](row-moved-from-outside-the-range-doubles.md).

**Test.** `TestAnAppendStopsIfAnUpdateMayHaveMovedItsStoredRows`.
