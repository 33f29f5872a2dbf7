# A hidden column could be read through a copy, or through the range

Scripts: `wider-copy-exposes-a-hidden-column`, `hidden-start-of-a-span-is-read-through-the-range`.

**Found by** a tester of access.

**How it showed.** A column with wider bounds and the same `source` as a hidden one was open to everybody. With a span's start hidden, two ranges counted the spans that start on one day.

**Cause.** A rule bound only the name that it gave.

**Fix.** A column's rule also binds its [copies](../access.md#copies-of-a-column). A rule on a column that dates the rows is refused, and a stored one binds the whole table.

**Cost.** A coarse copy that was open on purpose, such as an age beside a hidden date of birth, must be opened with `--everyone`.

**Test.** `TestACopyOfAHiddenColumnIsHiddenUntilAStewardOpensIt`, `TestTheEndsOfSpansAreRestrictedOnlyWithTheirTable`.
