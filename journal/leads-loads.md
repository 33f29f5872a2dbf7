# Leads about loads

| Lead | Verdict | By |
|---|---|---|
| `other: null` loads spans whose ends are all unreadable. | [Fixed](bugs/other-hides-a-column-in-another-format.md) | Its test |
| `--repeats skip` turns off the stop for corrections of other days. | [Fixed](bugs/correction-outside-the-range-is-skipped.md) | Its test |
| A feed with no source stops at each replacement of shared patients. | [Fixed](bugs/unnamed-feed-stops-at-waiting-rows.md), unless jobs see a source's row | Its test |
| The eight leads about rows of the testers of 0.4.0 | [Followed before](rows-that-go.md#leads-that-were-followed) | Not run again |
| One row of another width above the header is dropped. | [Fixed](bugs/one-row-above-the-header-is-dropped.md), unless a title can have its bytes | Its test |
| A replacement stops if a keyed span now ends before the first loaded year. | True, and kept: the stored span goes, as an event does that moves out of the range. `--correct` or `--allow-fewer` loads it. The manual was wrong, and is mended. | A tester's script, which was only read |
| `1e+11` is taken for an exact ID. | A known issue | Reading |
| A draft picks `PATIENT_CLASS` as the patient. | Mended before | Reading `ofPatient` in `ingest/draft.go` |
| New zone rules move a reloaded row, and an append without a key doubles it. | [Fixed](bugs/row-moved-from-outside-the-range-doubles.md). It takes a day that a release before 0.4.0 loaded. | An upgrade from 0.3.0 with outdated rules, on real processes |
| Charges of 0.3.0 left no reserve. | True, and [stated](../docs/privacy.md). It is spent already. | Reading; not run |
| `--restore all` from a short file passes the limit on days. | [Fixed](bugs/short-restore-passes-the-limit-on-days.md) where the counts show that it is short | Its test |
| A half-empty column that is not nullable loses rows from `GROUP BY`. | Mended before for empty fields, and [now](bugs/missing-code-drops-rows-from-groups.md) for `missing` | Tests |
| An unreadable end covers for ever. | Mended before | `TestOneUnreadableEndStopsALoad` |
| A payer that left keeps its members covered. | Its last load now [stops at an open span](bugs/source-that-has-left-loads-each-year.md). | Its test |
| A table of spans that an update added loses those of patients at their limit. | True, since the limit on days can't change. They count as dropped, and five can stop the load. | Reading |
| An answer that lacks a late source has no note. | Mended before for events, and [now](bugs/late-source-of-months-gets-no-note.md) for spans | Tests |
| Two resumes that race fail or misreport. | Not seen | `TestOneOfSeveralRacingResumesLoadsTheFile`, 40 times |
| A replacement of spans without keys lost one. | [Fixed](bugs/resent-span-passes-for-a-correction.md). The cause was inferred from the model's log, whose run was not repeated. | Its test |
| Corrections with unreadable dates are dropped. | [Fixed](bugs/correction-without-a-day-is-dropped.md) | Its test |
| A restore of more days than were lost takes sound rows from their sources. | True, as in 0.4.0. No row goes or doubles, and a table of spans needs the wider range, so it stays. | Reading |
| `--resume` after a retirement never tells the outcome. | [Fixed](bugs/resume-after-a-retirement.md) | Its test |
| An erasure drops the note on a missing source, once its expectation was replaced. | Fixed. So did a reclaim, and a load of patients. Days now go by the last load that brought some of them. | `TestAPinFixesWhichSourcesItsDaysLack` |
| A token with `--beside-unnamed` doubles its rows after a restore. | [Fixed](bugs/token-doubles-rows-after-a-restore.md) | Its test |
| `--only-unnamed --allow-fewer` ends that stop even if its file still has the source's rows. | [Fixed](bugs/token-never-regains-its-days.md) | Its test |
| After a first load that shows no sign of IDs, an erasure records none. | [Fixed](bugs/erased-patient-returns-with-the-other-sign.md) | Its test |
| A token with `--trust-ids` can record both signs while none is recorded. | [Fixed](bugs/token-ends-the-check-of-signs.md) | Its test |
| After an update of the key, a token's deletion stops if its row was dropped or erased. | [Fixed](what-a-token-is-told.md): the token hears of no stop. | Reading; not run |
| `--only-unnamed` doubles a source's months that have no key, if its file has them with corrected values. | [Fixed](bugs/only-unnamed-doubles-a-corrected-month.md) | Its test |
| A deletion of spans needs the column of their ends, which the manual doesn't say. | [Fixed](bugs/deletion-of-spans-needs-their-ends.md) | Its test |
| A second sign of IDs that was trusted in a file of its own stops again the next night, where 0.4.0 took it. | [Fixed](bugs/trusted-sign-stops-again.md) | Its test |
| A wrongly dated stop bars a token for years. | [Fixed](bugs/wrong-clock-bars-a-token.md) | Its test |
| A few foreign midnights, a rounded ID, and two people with one ID | Each script's files are, byte for byte, those of a sound feed: two visits at 23:00 UTC, two patients with near IDs, and a correction of every age. A rule that stops the one stops the other. | Reading; no new code was tried |

## What the models cover

| Model | Tables | Changes | Limits |
|---|---|---|---|
| `TestBucketAgreesWithItsTwin` | Events, with and without keys | Loads, corrections, updates, retirements, erasures | Rows and days |
| `TestRandomLoadsRemoveOnlyWhatTheirFlagsSay` | Keyed events | Loads and corrections, with the guards | Rows |
| `TestRandomLoadsOfSpansRemoveOnlyWhatTheirFlagsSay` | Keyed spans | The same | Spans in a year |
| `TestATableOfPatientsShowsARowForAsLongAsAnySourceHasOne` | Patients | Loads, corrections, erasures | One row |
| `TestEveryKindOfTableAgreesWithAPlainOne` | Events, spans and months, each with and without keys, and patients | Loads, corrections, deletions, updates, retirements and erasures, with the guards | Rows |

The first found nothing in 1,000 new histories, nor the fourth in 5,000 steps of a new seed, before it had erasures. The two between passed 150 steps of two new seeds. That took the model of spans over eight minutes on a busy machine, so CI still runs 16.

The last runs the command's code, the guards, the catalog and one bucket in memory. It also checks that each stop has a reason in the manual. It found one fault, in the new `--only-unnamed`, which took a change to its own waiting row of a patient for a source's. After that it passed 100 new histories of 40 steps for each of its seven kinds. Testers found more than it did, since its rows all differ and its updates only add.

In that model one source has a token, and a steward accepts or dismisses its held loads. `TestRandomTokensHearTheSameWhateverIsStored` sends two tokens' requests to two clusters whose rows differ, and compares each reply. It found each of four faults that were planted in the twin, the resumes and the versions.

**No model has** an update of how a column is read, a load that adds a year of spans, or a limit on days that spans meet. Only single cases test those.
