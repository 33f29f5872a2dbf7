# Paying for every scan of a charge

## The problem

A node that loses a holder's reply asks another holder, and a home whose worker dies gives the job to another node. Each scan drew its own delay, so *j* scans lost *j* times the price of time, and one was paid for.
While answers could not be stored each retry scanned again, so an analyst then chose *j*.

## The rule

**All scans of one charge divide its price of time among them, by a series that adds up to 1.** Number 0 has the share *w*(0) = 15/16. Number *n* ≥ 1 has (1/log₂(*n* + 1) − 1/log₂(*n* + 2))/16.

The series is used twice. A job's home numbers the job's *computations*. Within a computation, the node that gathers the result numbers its *passes*: a new pass begins when a call has failed that may have read rows.
Pass *p* of computation *c* gets the jitter that *w*(*c*)·*w*(*p*) of the price pays for.

| *n* | 1 | 2 | 3 | 5 | 11 | 101 | 1,001 |
|---|---|---|---|---|---|---|---|
| Its jitter, over that of number 0 | 6.4 | 11 | 15 | 22 | 41 | 217 | 1,018 |

## The argument

1. **A pass reads a bucket at most once,** and a patient is in one bucket. With the share *w*, [the proof of a delay](../docs/privacy.md#why-a-delay-is-worth-its-price) bounds their loss by *w* times the price. The jitter only grows, so the proof's condition holds.
   The noisy count of rows, the legs and a running total all take their noise from that jitter. The losses add up to at most Σ*w*(*c*)·Σ*w*(*p*) = 1 price, and the bound on δ follows from the same sum.
2. **A call counts as having read rows unless its reply says that it did not.** So a lost reply counts, and so does any reply of release 0.4.0.
3. **Number 0 is given once.** It goes with the reply to the submission that was charged, and a resent call gets another kind of reply. If the job was charged from the queue, the leader that charged it gives that number from its memory. No other leader does.
4. **Every other number is committed before it is given,** so no crash and no new leader gives it again. A lost reply only wastes a number.
5. **A restore may forget numbers** that were given while the vault was away, and the old machines may give more. So the numbers come in disjoint series: 1, 3, 5 and so on at first, 2, 6, 10 after a restore, and 4, 12, 20 after the next.

Two more rules only keep the numbers small. After a failed scan a node pauses, for 2 s at first and then four times as long, up to an hour. If the job lacks no file, it pauses for a quarter of that, up to 15 s. And it remembers the answers that it failed to store, up to 32 MiB, and stores those at the next try.

## More for the second scan, from 0.7.0

A lost zone repeats a pass of nearly every job that is under way, and the longest jobs are the likeliest to be. So the slowest job of a zone's loss was its usual delay times 6.4. Third scans are far rarer.
Number 0 keeps 15/16. **Number 1 now has 3/64, and number *n* ≥ 2 a quarter of what *n* − 1 had.** Those add up to 15/16 + 3/64 + 1/64 = 1.

| *n* | 1 | 2 | 3 | 5 | 11 | 101 |
|---|---|---|---|---|---|---|
| Its jitter, over that of number 0 | 4.5 | 13 | 21 | 37 | 77 | 430 |

Step 1 needs only that each level's shares add up to at most 1, so two releases must never mix their series within one level.

- **The passes of a computation** are all numbered by one process, which uses its own series. A call carries only the jitter, and no called node begins a pass, in either release.
- **The computations of a charge** may run under both releases. So the charge's sampler, which is pinned, picks the series. Only a node of 0.7.0 computes a charge of sampler 6, and all others keep the old series.

The gain is calculated. On 200 machines the slowest 1% of scans work for 140 ms with their delay, so a repeat saves them at most 0.27 s. On 20 processes a job that was 0.7 s of delay took 4.8 s after a cut, under the old series.
A factor of 3.4 would need a tenth of the price, which lengthens every first delay by 4%, and was not taken.

A second reading found that the shares add up to 1, and that no level mixes the two series.

## A longer delay causes no further try

Otherwise each try could fail for its length, and the next be longer still. But nothing ends a scan for its age. Charged work has no deadline, a scan's call has none, and no scan is hedged.
A lease and a call last while their node's scans make progress, and a delay notes progress after each quantum, as rows do. `TestANodeKeepsAJobOnlyWhileItsScansAdvance` keeps a lease for an hour, `TestASlowCallIsRepeatedOnlyIfItsNodeMakesNoProgress` a call, and `TestADelayCountsAsProgress` covers the delay.

So only a new fault takes a new number. Faults that come faster than a scan ends do raise it, and the job then ends one scan after the last of them. The longest first delay that is admitted is about 4 s, so that job's second computation spins for 27 s, and its eleventh for four minutes.

## What it costs

- A first scan's jitter is 16/15 of what it was, unless the proof's least jitter is longer still. No price, noise or stored answer changes.
- A scan that follows a fault spins 6.4 times as long: 50 ms where the mean delay was 8, and 0.7 s for a cohort whose delay was 0.1. After two faults, one at each level, it is 41 times. Neither was timed under load.
- A job that waited makes one more call to its home. A later computation waits for one commit, and leaves a key of about 50 bytes in the ledger.

## Limits

- Until every node has this release, no home can log a number, so all computations have number 0. A job that release 0.4.0 charged and scanned has used its whole price already.
- A computation on day blocks has its number, but its passes have none.
- A rollback that loses charges can lose numbers too.

## Options not taken

| Option | Why not |
|---|---|
| Every try draws the same delay, from the job's seed | Two tries then give the exact difference of their rows' times. |
| Numbers from the charge's age, with no commit | A job that rested for an hour would get 350 times the jitter, and clocks would have to agree. |
| One series for both levels | Asking another holder would wait for the home, which may have died with the first. |
| Shares of 1/(*n*(*n* + 1)) | The jitter grows as *n*, and so is four times as long at the thousandth try. |
