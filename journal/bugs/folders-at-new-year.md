# Folders lost spans, or never loaded, at New Year

**Found by** testers of folder loads, of OMOP extracts and of held loads, in 0.6.0. [The design](../years-of-spans.md) has the causes, the fixes and their costs.

| How it showed | Test |
|---|---|
| A folder with `--append` on 1 January removed all 20 spans of the year before, with exit 0. | `TestAnAppendOpensAYearOnlyWithEverySpanAndRemovesNone` |
| Once a token's first folder of a year was dismissed, each later one was held, and none could be accepted. | The same |
| A whole table with one corrected end, or one that was moved before the first year, could not open the year. | `TestACorrectionOpensAYearWhateverItCorrects` |
| A source that had sent 1 March passed for current on 31 March. | `TestALateFolderLoadsNoLaterDayOfSpans` |
| A dismissed load with a mistyped year had another source's nights held. | `TestADismissedLoadAddsNoYearToLaterOnes` |
| A feed that took a name had 10 members in 2026, and none in 2025 and 2026 together. | `TestAFeedThatTakesANameOwnsAllCopiesOfASpanOrNone` |
