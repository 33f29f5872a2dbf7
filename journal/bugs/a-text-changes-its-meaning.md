# After an update, one text had two meanings

**Found by** testers of schema updates, of access and of PostgreSQL's protocol. [one-meaning.md](../one-meaning.md) has the rules, their argument and their cost.

| Script | How it showed | Cause | Rule | Test |
|---|---|---|---|---|
| `retry-after-lookup-update-pays-twice` | A retry paid again and got 1,350 for 720, or got 409. | A lookup moved its last day to another home, and claims compared only the text. | 4, 5 | `TestARetryIsFoundThoughALookupHasMovedItsDays` |
| `kept-plan-answers-from-a-hidden-dataset` | New answers came from a hidden dataset. | The door checked one dataset, and a kept plan read another. | 1, 2 | `TestAccessIsCheckedOnTheDatasetThatAnswers` |
| `retry-gets-a-withdrawn-answer` | `PUT` gave what `GET` withheld. | A retry was checked as its text read now. | 5 | The same |
| `job-misses-confirmed-schema-update`, `stale-node-cancels-new-datasets-job` | A node that was cut off used the old lookup, or a deleted dataset. | No shard knew of schemas. | 3 | `TestAHomeTurnsAwayAJobWhoseNodeMissedAChangeOfTheSchemas` |
| `postgres-answers-from-replaced-lookup`, `postgres-answers-from-another-dataset` | psql kept getting the old answer. | A series ended only at a load. | 6 | `TestAQueryIsAnsweredAsItIsMeantNow` |
| `postgres-connection-dies-after-a-lookup-gains-a-column` | The connection closed. | Old rows went out under new columns. A prepared statement whose columns change now gets 0A000, as in PostgreSQL. | 6 | The same |
| `free-answer-is-lost-when-another-column-is-hidden`, `free-answer-outlasts-hiding-its-column` | A free answer could not be read, or could not be hidden. | Its record forgot its revision. | 5 | `TestAFreeAnswerIsCheckedUnderItsOwnRevision` |
| `reused-answer-lacks-a-new-group` | A declared group was missing. | The fingerprint looked for the column's name in the text. It now covers what the plan reads. | 6 | `TestAColumnThatIsReadByPositionEndsReuseWhenItGainsAValue` |
| `polling-changes-a-waiting-jobs-lookup`, `waiting-job-misses-shared-tables-after-an-update` | A waiting job got a free answer to another question, or none to its own. | The home compared nothing, and the buyer compared whole revisions. | 6 | `TestAWaitingJobTakesAFreeAnswerOnlyToItsOwnQuestion` |
