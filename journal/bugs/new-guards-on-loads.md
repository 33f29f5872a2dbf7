# The new guards on loads stopped sound files and missed some losses

**Found by** a tester of [the rule for loads](../rows-that-go.md). The first three were caused by its fixes.

| How it showed | Cause | Fix |
|---|---|---|
| Beside a feed with no source, a token's overlapping appends counted 50 rows twice. | Only `--repeats keep` passed the stop on such days, and it also keeps the token's own repeats. | `--beside-unnamed` says only that those rows are another sender's. |
| The new command could not load a file that lacks an added column through a node of 0.4.0. | It sent a field that the node refuses. | The ticket says whether every node is upgraded, and the command sends new fields only then. |
| Two rows deleted in January stopped a sound file in June. | Any removal within a year was taken to cause the rows that `days_per_year` dropped. | The buckets count only dropped rows whose own patient has an emptied day nearby. |
| A table of patients, loaded again with no source, removed a source's rows and reported none. | It emptied the reserves. | They count as removed, so the load stops. The first fix [was wrong](deleted-patient-returns-with-replaced-values.md). |
| A span whose start was moved into a full year left every range that starts earlier. | Its later copies claimed their old places, and any copy of its key passed for a successor. | A changed span that a year drops claims no later place, and a drop in any year stops the load. |
| The command of 0.4.0 wiped an added column. | It does not say which columns its file lacks, and the nodes took that for none. | They then take the file to lack each column in which it has no value. |
| A late source was not named if another's file had several new days. | Who owed a day was kept only for a load's last day. | It is kept for each new day. |
| During an upgrade, the report said that a dropped row of a patient would count later. | Reserves wait for the upgrade, and the report did not. | It says that the row is dropped, and when to send it again. |

**Open.** A token can [learn who was erased](../rows-that-go.md#a-token-and-an-erased-patient). A folder that the command of 0.4.0 sends still wipes an added column if only some of its files lack it.

**Cost.** A trial that drops rows by `days_per_year` near emptied days reads those days in all tables, and its parcels once more. I did not measure that. Until every node is upgraded, nothing guards an added column.

**Tests.** `TestASourcesTokenAppendsEachRowOnceBesideRowsWithNoSource`, `TestALoadDuringAnUpgradeSendsAndPromisesNothingNew`, `TestRemovedRowsStopNoLoadThatTheyDoNotCrowd`,
`TestATableOfPatientsShowsARowForAsLongAsAnySourceHasOne`, `TestASpanIsNotMovedIntoAFullYear`, `TestAFileThatLacksAnAddedColumnWipesNoValue` and `TestASourceThatLoadedRecentDaysIsMissed`.
