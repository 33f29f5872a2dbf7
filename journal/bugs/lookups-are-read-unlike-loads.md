# A lookup's file was read unlike a load's

**Found by** a tester of clients and connectors. Each gave a wrong answer with no word.

| How it showed | Cause | Fix |
|---|---|---|
| R's `NA` was a text, so `IS NOT NULL` counted 600 for 100. | Only the empty text was NULL. | In a column of numbers, dates or booleans the usual words are NULL. In a text they stop, until the lookup's `missing` says which are. |
| A German `1.250` was read as 1.25. | The check for thousands ran only if some value was spelled oddly. | It always runs on text. Plain numbers keep their zeros, so a lookup's digest is as before. |
| Berlin's midnights landed a day early. | Times were read in UTC. | They are read in the schema's zone, and another zone's midnight stops. |
| Excel's `2155` missed the declared `02155`. | The planner's check knew case, typography and `.0`. | It also knows a code's form as a number, and the column's `map`. That is under sampler 6. |

A load takes `NA` for NULL unless its category declares it. A lookup declares no values, and `NA` is also Namibia and sodium, so either guess would give somebody a wrong answer.

**Tests.** `TestALookupTakesWhatALoadDoes` and `TestAJoinWithCodesThatASpreadsheetHasShortenedIsRefused`.

**Cost.** A schema whose lookup has such a text needs `missing` at its next update.
