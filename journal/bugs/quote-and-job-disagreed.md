# A quote said one thing, and its job did another

**Found by** testers of the budget.

| Script | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `quote-says-free-and-the-job-pays` | A job that was quoted free paid 8% of the cap. | Only the job met the limit on a free answer's size. | The quote works the answer out by the job's own code, and says why it is not free. | `TestAQuoteIsFreeOnlyIfItsLargeAnswerIs` |
| `excerpt-is-less-accurate-than-quoted` | A job got wider intervals than it asked and was quoted. | Any whole answer with 1% more noise would do. | That allowance needs a whole answer that paid as much as the job offers. The quote gives the excerpt's errors. | `TestAnExcerptIsAsAccurateAsItsQuoteAndPaidAsMuchAsItsJobOffers` |
| `waiting-job-pays-for-an-excerpt` | A job waited while its quote said free, and then paid. | A home looked for whole answers only on arrival. | It looks before every attempt, and its own node works the excerpt out. If that keeps failing, the job may pay after two minutes. | `TestAWaitingJobIsGivenAnExcerptUnasked` |
| `offer-names-days-that-cannot-be-read` | An offer named retired days, or days without the job's table. | The search went by the book alone. | It passes over days that the plan cannot read, and the offer is checked as a job is. | `TestAnOfferNamesNoRetiredDay` |

A quote of a free job now takes the time and memory of that job.

## Still open: `large-excerpt-pays-again`

An excerpt of over 256 kB when compressed pays, and its quote says so. Its bytes must be kept for retries, and a record of the ledger is the only place for an answer with no seed.
A higher limit would put megabytes on a shard's loop for a job that costs nothing. The answer store can't take it, since a lost answer there is computed again from its seed.
The fix left to try is to record only the excerpt's noise, notes and hash, and to work it out from its whole answer at each retry. That needs a new format, and binds the code of excerpts to a sampler.
