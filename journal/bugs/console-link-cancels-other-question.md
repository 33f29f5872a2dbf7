# After a link to another node, Run cancelled a job that asked something else

**Found by** a trial of the console's fixes. A COUNT was waiting when its node died, and the next node could not list the jobs. There, Run of a SUM cancelled the COUNT as the same question.

**Cause.** The fix for [the banner's links](console-banner-link-pays-twice.md) put every open job in them by its bare ID, and a job with no known query is taken to match any.

**Fix.** A link carries a digest of each job's query and days, and Run compares that. The query itself would stay in the browser's history.

**Test.** `TestOutages/cancels-no-other-question-at-another-node`.
