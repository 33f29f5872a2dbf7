# Jobs that fitted did not run

**Found by** a tester of the budget.

| Script | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `jobs-on-other-slices-expire-though-all-fit` | Forty jobs about forty facilities came together, and some expired at a fifth of the cap. | A claim that is being logged counts at its whole cost. | A new job that only such claims keep out is judged again once they are applied, for up to five seconds. | `TestJobsOnOtherValuesThatArriveTogetherAllRun` |
| `sliced-job-waits-within-what-is-open` | A job about one facility waited, and the same job about all rows ran. | Rules 4 and 5 left out slices that others might share. | They apply to every claim. | `TestASliceOnlyAddsRoom` |
| `wide-sliced-job-fits-and-waits-for-good` | No pass ran a job that every shard would take. | A copy of all shards dropped its slice everywhere if one shard would. | The copy judges and charges each run as its shard does. | `TestACopyOfSeveralShardsKeepsTheSliceWhereItsShardWould` |
| `old-days-stay-locked-past-the-horizon` | Days that nobody asked about stayed four fifths locked. | Their margin went by the whole dataset's demand. | What the fastest pace could not open by the horizon is kept only for the day's own demand. | `TestOldDaysThatNobodyAsksAboutOpenBesideBusyOnes` |

On 15 of the 22 workloads of bench/policies, which are all that were run, the default policy's figures are the same to two decimals before and after.
[shared-tables-spent-wrongly.md](shared-tables-spent-wrongly.md) has those with slices.

## Still open: `modest-job-is-refused-after-one-advance`

Of ten analysts, one draws 24% of a fresh day, and the other nine then can't all have a tenth. Shares add up to the cap, so to keep every unclaimed share is to let nobody ever pass their own.
That would end rules 1 and 3 to 5, and unlocking by the horizon, wherever one analyst is idle.

**Claim.** Let n ≥ 4 analysts of equal weight share a day with the cap C, and no shared table. A scheduler that runs every modest job, at once or after any wait, can never let an analyst spend over C/n of that day while the others have yet to ask.

**Proof.** Suppose that in some run one has spent C/n + e, with e > 0, and nobody else has asked. A scheduler decides on the past alone, so it does the same in the run that goes on as follows: each of the other n − 1 asks once for C/n, with
no filter and no reuse. All those jobs are modest, and nobody is new. If all ran, the day would have spent C + e, against promise 1. Spend never falls, so waiting does not help. ∎

So there are two schedulers to choose from. One refuses the first job, though it fits a day that is wholly unlocked and unused, against promise 5. The other refuses some modest job. Ration is the second.

The proof forces a refusal only once more than a share is unlocked. The script's day is fresh, and lending nothing ahead of the unlocking would pass it. The same ten jobs would then fail on any day that has a quarter unlocked, and every job above a share would wait for that.

That was tried, by taking the loans out of `terms.room`. The average analyst's answered jobs, with `ration trace NAME --seed 201`, fell on all four traces that were run. It was not kept.

| Trace | With loans | Without |
|---|---|---|
| `sprint` | 45.7% | 31.1% |
| `weekly` | 34.0% | 29.5% |
| `pilot` | 43.0% | 28.1% |
| `equals` | 74.1% | 63.1% |

Every modest job of those traces ran within five minutes either way.
