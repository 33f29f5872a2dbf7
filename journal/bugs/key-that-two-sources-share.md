# A key that two sources share counted twice

**Found by** a tester of the planner's assumptions.

**How it showed.** Two hospitals each numbered 200 visits from 1. `COUNT(DISTINCT visit_id)` was 400, which is the number of visits. PostgreSQL says 200 for their files in one table.

**Cause.** The planner takes a key's value for one patient's, and a load checks that only within a source.

**Options.**

| Option | Outcome |
|---|---|
| Count values across patients | Buckets would exchange their rows' IDs, and how many there are depends on the rows. Joins by that ID would pair strangers' rows, which no price covers. |
| Refuse the query once a load has found such a value | One patient's row would decide a free refusal. |
| Stop the second source's load | Hospitals that each count from 1 are ordinary. |
| Hash each key with its source | A laboratory's rows could no longer name a hospital's visit. |
| Keep the count, with a note | The first fix. The number still differed, and an outer query lost the note. |
| Refuse by who has loaded the table, which is public | Chosen |

**Fix.** A plan names the tables whose key it takes for one patient's. A new job is refused free if one of those has several senders, unless the schema says that the key is `global`. The refusal gives both remedies.

A join such as `labs JOIN visits USING (visit_id)` still runs, with [its note](id-of-another-patient-has-no-note.md). It is an everyday query, and a result's author means its own patient's visit, and no stranger's at another hospital.
Only sampler 6 names those tables, so nothing is refused until every node is upgraded.

**Cost.** Such a dataset's steward must add that setting, or its analysts must name the patient too. Imported ATLAS cohorts always do.

**Left.** Like `overlap: false`, the setting is the steward's word. A job that was already waiting [was mended later](waiting-job-counts-a-shared-key-twice.md).

**Test.** `test/known/mended/key-that-two-sources-share-counts-twice.py` counted 400 without the fix. `old-count-of-a-key-keeps-its-answer.py` retries a job of 0.6.0, over HTTP and in psql.

## A load with no source hid the other senders

**Found by** a tester of the clients. Beside a named source, the unnamed feed's next plain nightly load ended the refusal, and the count was 400 again.
Senders were counted by a mark that a load with no source clears for every other feed, whichever days it covers. A restore cleared it too, though it holds all senders' rows.
A table's senders are now all that have ever sent it rows. That costs a refusal where one sender's rows were replaced with no source, as in a restore, until the key is declared `global`.
`test/known/mended/key-is-trusted-again-after-a-load-with-no-source.py` counted 400 without the fix.
