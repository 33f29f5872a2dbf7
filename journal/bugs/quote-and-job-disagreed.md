# A quote said one thing, and its job did another

**Found by** testers of the budget.

| Script | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `quote-says-free-and-the-job-pays` | A job that was quoted free paid 8% of the cap. | Only the job met the limit on a free answer's size. | The quote works the answer out by the job's own code, and says why it is not free. | `TestAQuoteIsFreeOnlyIfItsLargeAnswerIs` |
| `excerpt-is-less-accurate-than-quoted` | A job got wider intervals than it asked and was quoted. | Any whole answer with 1% more noise would do. | That allowance needs a whole answer that paid as much as the job offers. The quote gives the excerpt's errors. | `TestAnExcerptIsAsAccurateAsItsQuoteAndPaidAsMuchAsItsJobOffers` |
| `waiting-job-pays-for-an-excerpt` | A job waited while its quote said free, and then paid. | A home looked for whole answers only on arrival. | It looks before every attempt, and its own node works the excerpt out. If that keeps failing, the job may pay after two minutes. | `TestAWaitingJobIsGivenAnExcerptUnasked` |
| `large-excerpt-pays-again` | An answer of 70,000 rows paid again under another column name. | A job's record takes only 256 kB. | The record has [a recipe](../excerpts.md#large-excerpts). Each read then works the excerpt out again, and needs the whole answer in reach. | `TestALargeExcerptIsFreeAndKeepsItsBytes` |
| `waiting-job-pays-for-an-excerpt-after-a-value-is-added` | A waiting job was quoted free, and paid. | The update had renamed the answers that it searched for. | It [searches under both names](../excerpts.md#a-waiting-job-after-an-update) if the update can't change its answer. Each try of such a job plans it again. | `TestAWaitingJobStaysFreeWhenItsColumnGainsAValue` |
| `offer-names-days-that-cannot-be-read` | An offer named retired days, or days without the job's table. | The search went by the book alone. | It passes over days that the plan cannot read, and the offer is checked as a job is. | `TestAnOfferNamesNoRetiredDay` |

A quote of a free job now takes the time and memory of that job.
