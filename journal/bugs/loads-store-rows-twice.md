# Loads stored a key or a row twice

**Found by** testers of the defaults, of the store and of an exchange's daily use.

| How it showed | Cause | Fix |
|---|---|---|
| A load through the API stored two rows with one key. | Only the command compared a file's keys. | In a trial, each bucket sorts the load's keys that fall in its range of hashes. |
| Two spans that shared no year loaded with one key, and a correction of one deleted the other. | Keys were compared within a year. | Two rows with one key must be copies of one span. |
| After `ignore_case` was set, appending a file again doubled it. | The guard knew only added codes and columns. | On a day that was loaded before an update, a column that is now read in another way counts as equal, so the load stops. |

**Cost.** Each bucket reads all parcels of a keyed table's load, and again for each 4 million keys in its range. Appending a second visit to a day from before such an update needs `--repeats keep`.

**Tests.** `TestTheNodesRefuseAKeyThatIsThereTwice`, `TestAKeyNamesOneSpanWhateverItsYears` and `TestAnAppendStopsIfAnUpdateMayHaveItsRepeatsReadOtherwise`.
