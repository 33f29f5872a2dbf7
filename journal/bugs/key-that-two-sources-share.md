# A key that two sources share counted twice, with no note

**Found by** a tester of the planner's assumptions.

**How it showed.** Two hospitals each numbered 200 visits from 1. `COUNT(DISTINCT visit_id)` was 400, which is the number of visits. PostgreSQL says 200 for their files in one table.

**Cause.** The planner takes a key's value for one patient's, and a load checks that only within a source.

**Why the count stays.** Each way to PostgreSQL's answer is worse.

| Option | Why not |
|---|---|
| Count values across patients | Buckets would exchange their rows' IDs, and how many there are depends on the rows. Joins by that ID would pair strangers' rows, which no price covers. |
| Refuse the query once a load has found such a value | One patient's row would decide a free refusal. |
| Refuse it in every dataset with sources | Most have keys that differ anyway, as OMOP's do. |
| Stop the second source's load | Hospitals that each count from 1 are ordinary. |

**Fix.** The manual now defines it: a key names a row within its source, as a patient's ID does under `--ids own`. An answer that rests on a key says so, if a source had been named by the load that it pins.
So the number is unchanged, and still differs from PostgreSQL's.

**Test.** `test/known/mended/key-that-two-sources-share-has-no-note.py` checks the note, and `test/known/cases/key-that-two-sources-share-counts-twice.py` shows the number.
