# Loads lost far more than answers said, with exit 0

**Found by** a tester of the defaults.

| How it showed | Cause | Fix |
|---|---|---|
| Overlapping appends lost 15% under a bound of 2%. | A file that repeated every stored row was taken to contain all earlier losses. | [A sketch](../bound-on-losses.md#files-that-overlap) tells which dropped rows two files share. |
| One day's file lost half of its rows. | Only the year was judged. | [The file is judged too](../bound-on-losses.md#one-files-own-losses). |
| Misdated rows that had been removed cost their patients all true rows. | 200 rows were always allowed. | The same. The load stops, and no day is given back. |
| In a table of spans that an update added, patients who were in hospital over New Year were no members for a year. | The same | The same |
| Spans that lost their place in one year were missing from all later years of a range. | Only that year counted as a loss. | They are [dropped and counted in each](../rows-that-go.md#a-span-that-loses-a-year). |
| `GROUP BY` left out half of the rows, which were empty in a column that was not `nullable`. | Empty values stopped a load only if all were. | Many stop it. |
| A source that was late got no note. | Only expected sources did. | A source owes the 31 days after each that it loads. The note follows from the pinned loads, and only for days that this release created. |
| `burst: 14` kept 17 days in a row. | Days are earned during a burst. Prices use the true limit. | The manual says so. |

**Cost.** More loads stop. A feed whose nights overlap counts its late losses too high.

**Tests.** `TestAnAppendCountsEachDroppedRowOnce`, `TestALoadStopsIfItLosesMuchOfItself`, `TestRemovedRowsCrowdOutNoTrueOnesUnseen`, `TestALoadStopsAtManyLostSpansHoweverFewRowsTheyAre`,
`TestASpanThatAYearDropsIsLostInAllLaterYears`, `TestManyEmptyValuesNeedANullableColumn` and `TestASourceThatLoadedRecentDaysIsMissed`.
