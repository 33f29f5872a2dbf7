# `other: null` hid a column of dates in another format

**Found by** a tester of the fixes to loads. It was caused by [one of them](date-column-ignores-missing-and-map.md).

**How it showed.** A table of spans had `other: null` on its ends, for words such as `open`. An export then wrote its ends in another format. Every span was stored as open, with exit 0. In the same way, a column of numbers that had gained a unit replaced all stored values by NULL.

**Cause.** What went to `other` counted towards no stop.

**Fix.** An unreadable date that has digits, and is no code such as `0000-00-00`, is counted apart. The load stops if those are many of the dates that the file writes in that column. And a number or a date that `other` makes NULL counts as no value, so a column of nothing else replaces no stored one.

**Cost.** A file whose only date in such a column is unreadable stops. A few among many still go to `other`, as the schema asks.

**Tests.** `TestOtherTakesWordsAndDirtButNoColumnInAnotherFormat` and `TestUnreadableNumbersWipeNoStoredOnesByWayOfOther`.
