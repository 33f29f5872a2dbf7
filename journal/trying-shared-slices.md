# Trying the scheduler's slices on real processes

A second person tried [the sharing of slices](sharing-slices.md) on three nodes with three or four shards, under (10, 10⁻⁷), 24 days a year and the default policy.

| Trial | Result |
|---|---|
| 899 analysts each ask five questions of a new dataset, from five templates | 3,609 of 4,495 were answered at once, of which 450 paid. 898 analysts had an answer. |
| Then 40 newcomers each ask for 99% of a share, half of them on three years | All ran at once. |
| Promise 5 | Minutes later, no quote for one of the 886 waiting jobs said that it would run. |
| Offers in `error`, `rho` and days | All 274 ran. |
| `more_like_this`, followed for up to 40 jobs | All 103 were true. |
| One analyst asks for 24% of a week's cap | The job waits. After one at 9.9%, others' ordinary jobs ran. |
| 3,000 jobs on many ranges, most charged on the base, with six crashes; then every disk lost under load, and a restore | Both verifiers accepted the ledger, before and after. |

## A busy analyst lost slices

The bound on the counters' memory took an account's slices away for good after 3,972 codes, or on the twentieth morning of asking about 200 facilities.

| Option | Why, or why not |
|---|---|
| Raise the limit for all jobs | About 900 jobs with 64 ranges could then add two million steps over three years (calculated). |
| Do not count jobs on one value against their analyst | One account could fill a run, and end everybody's slices there. |
| **Raise the limit only for jobs on one value** | Chosen. Each adds two steps, so reaching the limit takes 26,000 paid jobs on each run. That leaves four fifths of the run to others. |

One token then asked for 20,000 three-year patient counts within ± 500, on 7,193 Zipf-distributed codes. All were answered, none went on the base, and they took 0.3% of the cap.
Jobs on ranges or lists of values still have the lower limit.

## Not mended

- **A first estimate in a rush is too early.** 899 analysts each sent four jobs in a dataset's first hour. At 3 to 20 shares a job, 59 of the 134 who were told of four hours or less ran within five.
  At 0.3 to 2.4 shares, none of the 596 who were told of ten hours or less ran in thirty, because modest jobs that came later took the days to 77% of the cap. An hour on, reading such a job no longer promised that.
- **Three accounts can take a day's whole advance.** The next job of five shares was told to wait an hour. A modest one ran.

## A second reading of changed tests

- The fault test with disjoint slices is as strict as before. Spend must still match to the last digit, and a refusal must now be justified by the job's slice. One run of each version had
  1,178 and 1,174 replies of `budget_exhausted`, and 1 and 4 days spent to the cap. `starved` still judges by a job's whole cost, so it misses a job that fits only by its slice.
- `TestAnAnalystsCountersAreBounded` had been cut to one fold, which could not show that the count of ranges starts again. It has two again.
- The planted second founding now removes two guards, and seed 57 catches it. Removing only the first guard failed no test in the replica packages, so one was added.

## Later

| Fault | Cause | Rule now |
|---|---|---|
| The first estimate in a rush | It took the first level for granted, and the first step to see demand lowers that. In the simulator, none of 691 jobs of a rush ran by the time named, and none of 6 with only three analysts. | A job that is judged by the first level is told no time, and to look again after the step. |
| Lists and ranges lost their slices after about 4,000 values. | Only a single value had the higher limit. | Any slice of up to 16 spans has it. To add two million steps over three years then takes about 64,000 paid jobs (calculated). |
| That loss was for good, for every job that touched the run. | A job's steps were counted on a shard's last run of it, and all its runs were tested. | Only the run that counts them is tested, which keeps the same bound. With as many shards as a job has runs, nothing changes. |
| `starved` missed a job that fits only by its slice. | | It takes off what the receipts show that the slice saves. A second reader found that it only adds jobs to those that must not wait. |

In twelve rushes of 1 to 899 analysts, over 1 to 48 hours, 9 jobs are now told a time within 20 hours, and none of those ran by it. Nearly all the others are told that they will probably expire, and under 4% of 899 analysts' do run.
On `weekly`, 52 of 64 ran within a step of their time. So a stated time is now rare, and still only an estimate.
