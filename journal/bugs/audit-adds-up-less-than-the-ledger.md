# The audit added up less than the ledger

**Found by** testers of privacy and of access. Each fault was in both verifiers.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A day's spend was 2% low after `ration dataset lanes`. | The fee only balanced the block's line. | It counts as spend and as written off, and may not fall between exports. | `TestWithNoRestoreOnlyThePriceOfLanesMayBeWrittenOff` |
| A lost charge passed, once ended projects' reserves added up to a cap. | Every project that ever existed excused a short write-off. | Only those count that stood at a restore. A day that they excuse is listed as not seen. | `TestOnlyTheReservesAtARestoreExcuseItsWriteOff` |
| A project passed its reserve, with one part shown as a hold. | Holds were not counted for projects. | They are. | `TestAHoldCountsAgainstItsProjectsReserve` |
| `folds_all` on any change switched off all checks of older projects. | The flag was taken from any kind, and nothing was reported. | Only `report_loss` may have it. The charges that it excuses are listed as not seen, so `--strict` fails. | `TestFaultsOfProjects`, `TestChargesThatALostHistoryExcusesAreListedAsNotSeen` |

An export does not say where a lost history began, so the verifiers can't tell which older projects it left alone.
