# Plain files were drafted or loaded wrongly

**Found by** readers of the loader of 0.6.0. The first two were known limits.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A file that was cut inside its last field gave a visit to another patient. | A sound file may lack its last line end. | [A drafted schema says whether files have one](../stating-what-files-are-like.md). | `TestADraftedSchemaFindsEveryCutWithinARow` |
| One or two of another zone's midnights landed on the day before. | They may be appointments. | A drafted schema says whether the days have real times. | `TestADraftedSchemaAsksOnceAboutAFewMidnights` |
| A draft left out a column of a folder's later parts without a word, or declared one that they lack. | It read only the first part's header. | It reads all, keeps the columns that all have, and names the others. | `TestADraftReadsTheHeaderOfEveryPart` |
| A column of dates up to 2299 stored 2110-05-17 as NULL. | Every date from 2099, or before 1860, passed for a placeholder. | Within the column's bounds, only the usual placeholders do. | `TestAFarDateWithinItsColumnsBoundsIsKept` |

**Cost.** Rows that were stored with such a NULL keep it until their days are loaded again. Appending one again stops, since it would count twice (`TestAFarDateThatWasStoredAsNullIsNotAppendedBesideItself`).
