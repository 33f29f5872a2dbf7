# A job that waited was not treated as a new one would be

**Found by** testers of waiting jobs, of lanes and of upgrades. The scripts are in `test/known/mended`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A cohort was charged, and answered 300 for 180, after a new code was loaded. | The check for new values skipped a table whose filter no older value passed. | Each table that the query names is checked, against the revision of its own rows. | `waiting-cohort-misses-rows-of-a-new-code` |
| A load of patients cancelled a job, for a code that only visits have. | All tables were checked against the newest revision of any. | The same | `load-of-another-table-cancels-a-waiting-job` |
| A job with an excerpt was never decided. | It named the whole answer's version, which the shard calls stale after a load of another table. | It names the days' newest version, as a new job does. | `TestAWaitingJobTakesAnExcerptOfAnAnswerThatHasOutlivedALoadOfAnotherTable` |
| A half-loaded folder held up a job of another table. | The home asked only about the job's days. | It asks about its tables too. | `stopped-folder-holds-up-jobs-of-one-table` |
| A job kept a slice that made it four times as dear, and never ran. | It kept the slice if both claims had to wait as long. | It then takes the cheaper claim. | `waiting-job-keeps-a-slice-that-starves-it` |
| A job with the largest mark never ran. | That mark stands for a database connection. | HTTP refuses it. | `job-with-the-largest-mark-never-runs` |
| A payment for lanes that failed cancelled new jobs. | The shard takes a closed dataset for retired days. | The home turns a new job away, undecided, while its dataset may open again. | `TestAClosingThatIsUndoneCancelsNoNewJob` |
| The fee for lanes came out of a new project's reserve. | The project was created after the room had been checked. | The catalog refuses a payment that a project has overtaken. | `TestACensusIsCommittedOnlyOnceAndWhileItsDatasetStaysClosed` |
| A long poll gave the least wait from its start. | Nothing asked again. | A request that waited over 2 s asks the home once more. | `job-runs-before-the-least-wait-of-a-long-poll` |
| The list of jobs named a project that had ended. | The home looked again only at outages. | It also looks, at most every 30 s, once a reserve, the vault's outage or a hold in doubt may have ended. | `list-of-jobs-gives-a-reason-that-has-ended` |

**Cost.** A long poll that ends with the job still waiting makes one more read of its home, of up to 2 s.

**Left.** A waiting job is still priced once. One whose sliced claim was sooner on arrival keeps it.
