# More files loaded wrongly

**Found by** testers who read the loader. Each was then shown on a node.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A file whose second half was zeros loaded 502 rows of 1,000. One with a hole of 4 KiB loaded 821. | The zeros began in a last field that is not read. | 512 zero bytes in a row, or one at the end, stop the load. A padded field is shorter. | `TestZeroBytesInPlaceOfTextAreRefused` |
| Joined gzip files that ended within a row loaded, even under `end_with_newline`. | Compression was trusted to show every cut, but a member can be missing, and a cut file can be compressed. | A second member, or that setting, brings the checks of plain CSV. | `TestJoinedGzipThatEndsWithinARowIsRefused`, `TestADraftedSchemaFindsEveryCutWithinARow` |
| Visits at `1130-1200` landed on the next day in Berlin. | Only a slot with a colon was told from an offset. | A time with no separator and no seconds takes no negative offset, except after ISO's `T`. | The cases of `ErrSlot` in `internal/schema/dates` |
| The rows of 3 and 5 March landed on the 4th. | Parquet held 20260303 in a 32-bit float. | Such a column stops the load, unless it may hold years or months. | `TestDatesInFloatsOf32BitsStopTheLoad` |
| A concept set counted deprecated concepts. | The vocabulary's file had no `invalid_reason`, which then read as NULL. | The schema lists the columns that the files lack, and the tables don't have them. | `test/known/mended/vocabulary-without-a-column-calls-every-concept-valid.py` |
| A drafted schema stopped its own files' load, since patients shared `visit_id`. | The draft did not look. | It takes the samples that a load takes, and writes `shared: true`. | `TestADraftSaysWhetherPatientsShareAJoinedID` |

**What is left.**

- Joined files that are cut between members at a row's end are byte for byte fewer whole files.
- CSV that was written from 32-bit floats has `20260304.0`, as sound CSV from 64-bit floats has. [Its lack of odd days now stops it](float-dates-in-csv.md).
- A vocabulary that 0.6.0 built seems to have every column, until its next update.
