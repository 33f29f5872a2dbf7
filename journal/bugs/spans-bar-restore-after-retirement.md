# Lost days could never be restored once a part of a year of spans was retired

**Found by** a tester of the stored rows.

**How it showed.** The other tables needed the spans prepared on all lost days, but every load of spans on those days was refused.

**Cause.** A load of spans had to start on 1 January, and no load may start on a retired day.

**Fix.** Such a load may also start on the first day that is not retired. It stores rows only for later years. A retirement no longer splits a year of spans, so this is for datasets in which 0.4.0 did. Retired days that lost their record still [count against everybody](restore-forgets-retired-days.md).

**Test.** `TestSpansCanBeLoadedForTheRestOfAYearThatIsPartlyRetired`.
