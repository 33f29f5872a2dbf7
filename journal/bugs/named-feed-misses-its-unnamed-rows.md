# A feed that had taken a name missed its own older rows

**Found by** a tester of the clients. Release 0.6.0 has the first.

| It showed as | Cause |
|---|---|
| The feed's whole table corrected 100 patients' sex, with exit 0, and no answer ever changed. | The new rows waited behind the feed's unnamed ones. The guard took a row that waits for a repeat. |
| After a merge, it moved 10 visits under the kept IDs, and they counted as 20. | The search for a row under the other ID's key looked only at the source's own. |
| After a merge, its `--delete` of a patient's kept ID left the unnamed row. I found this one by looking for the same mistake. | The row's key was the old ID's, and ranks were compared only within a source. |

**The rule.** A row with no source may be any sender's. So whatever would change a source's own row stops at an unnamed one, unless a flag says whose that is.
The other comparisons already kept it: repeats, keys, overlapping spans, rows that are lacking, and rows that an update reads anew.

**Fix.** Those three now keep it too. The stop in a table of patients names two commands that hand the table over, with no moment at which a patient has no row.

**Cost.** A second sender whose patients differ from the unnamed ones must say `--beside-unnamed`, as in every other table.

**The first fix held a second hospital's folder every night,** as a tester of that fix found. It counted each row that differed from the unnamed one, also if the same row waited already, so that accepting one night did not help the next.
Now only a row that is news counts. So a feed whose changes release 0.6.0 swallowed is not told of those, only of its next one.
The stop also advised a flag that `ration source accept` lacks, and now says who gives which. `TestASecondSendersPatientsStopOnlyIfACommonOnesRowIsNews` shows it.

**Not changed.** An unnamed row that itself waits behind a third source's is not compared. If that source's row goes, the unnamed one is shown first.

**Tests.** `TestANamedFeedsChangeOfAPatientStopsUntilItsRowsAreHandedOver`, which follows the advice, and `TestANamedFeedFindsItsUnnamedRowUnderAMergedID`.
