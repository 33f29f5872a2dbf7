# Making time cheap

## The problem

[A scan's jitter](scan-time.md) was at most 64 µs, so time had a least price. Under (10, 10⁻⁷) with 24 days a year, a three-year count of patients within ± 500 paid
7.7 × 10⁻⁶ for its noise and 3 × 10⁻³ for its time. One cap answered 18 of them, where the noise allows 7,300.

A longer jitter is the plain cure. It raises three questions: how long, drawn from what, and whether the delays really cover all that a probe can see. The last hardly mattered
while the machine's own noise, about 25 µs, was close to the jitter. At 12 ms it is the whole argument.

## Which distribution

A delay cannot be negative. So the fastest scans without a patient are impossible with them, and the Rényi divergence of any delay that ignores the rows is infinite. The tail
cannot be removed, only made small enough for δ. Below, *r* is the patient's shift in jitters, and means are at an equal price.

| Option | Mean, in jitters | Chance that one draw gives the patient away, at *r* = 0.001 |
|---|---|---|
| A Gaussian cut at 3.5 deviations, as in 0.3.0 | 3.5 | 2 × 10⁻⁴, so nearly certain within one cap |
| A Gaussian cut at 10 | 10 | 10⁻²³ |
| The least mean for its Fisher information, which is a squared Airy function | 2.75 | 6 × 10⁻¹¹, so four times δ after 7,000 jobs |
| Gamma of shape 4, the best of its family | 2.83 | 2 × 10⁻¹³ |
| **Gamma of shape 12** (kept) | 3.79, and 4 with the proof's slack | 10⁻³⁹, and 5 × 10⁻³⁵ by the proof |

Shape 12 is enough for the tails of a whole cap to fit in what rounding the cap already leaves of δ, 5 × 10⁻¹⁹. So no stored cap has to change. [The proof](../docs/privacy.md#why-a-delay-is-worth-its-price) needs
(α + 3)·*r* ≤ 1/20, which gives dear jobs a least jitter: about 0.1 ms for a week's count, and 6 ms for three years of patients.

I first meant to pay for the tail in ρ, since spending less than the cap leaves some δ unused. That is unsound for an adaptive analyst. They spend on noise while the answers point towards the
patient, and on tails once they do not, and so use δ twice.

## How long

Under slices a job's noise is charged on a few values of one column, and its time on all rows. So a day can serve jobs whose charges add up to hundreds of caps.

To compare rules I priced two weeks of each trace with the planner, dropped repeats, and filled one day of a steady state. A job's slice was its narrowest plain condition.
Jobs went in order of cost times *breadth*, the fraction of its column's values that a slice has, which lets the most jobs in. This is a model, and not the scheduler.

| At 30,000 jobs a day | `reporting` | `shifting` | `one-offs` | `varied`, at ρ = 0.001 |
|---|---|---|---|---|
| Jobs that the day serves | 55,000 | 91,000 | 239,000 | 800 |
| Their charges, in caps | 180 | 242 | 313 | 14 |
| Time's part of the cap, at the price of 0.3.0 | 7,400% | 15,000% | 91,000% | 102% |
| At 1% of each charge; mean delay | 134%; 2 ms | 167%; 3 ms | 312%; 5 ms | 10%; 0.7 ms |
| At the least price for every job; mean delay | 38 ms | 43 ms | 68 ms | 52 ms |
| **At 1% of each charge times its breadth** (kept) | 0.63%; 25 ms | 0.66%; 33 ms | 1.10%; 60 ms | 0.71%; 10 ms |

At 1,500 jobs a day, or in order of cost alone, the kept rule gave 0.46% to 1.00%. It needs no tuning to a workload. The sum of charge times breadth is the mean of a column's counters, which is
at most the largest, so that part never passes 1% of the cap. Only the least price adds to it: a 50-millionth of the day's cap, or the price of 25 ms if that is more. A job with no slice keeps a short delay.

I expected about 1 ms of jitter to do for reporting. It needs 6 on average.

**Where 2% does not hold.** At 25 ms a three-year patient count pays 2 × 10⁻⁸, so 57,000 of them take 2% of the cap. Sliced counts of rare codes could be that many. A longer jitter would mend it at
over 200 ms of a core for each job, so the cure is a smaller shift, below.

**What bounds the spinning.** An offer buys at most 25 ms of jitter, and under a huge cap 64 µs. The proof can ask for more, up to a second, but that follows from the query and not from the offer. A delay
now gives way every 250 µs and counts against its analyst's share. In 0.3.0 it held its core to the end, and admission would have counted only its first millisecond.

## What the delays did not cover

| In 0.3.0 | What a probe could see | Now |
|---|---|---|
| Borrowed cores did not spin. | When the rows ran out, with no delay at all | Each core has its own delay. |
| Cores were borrowed, and work was queued, by the speed of the first blocks. | That speed, in which one day weighs as much as all | Both follow from the query and its days. |
| A borrowed core was given up and asked for again. | Whether rows were still left | A scan keeps the cores that it starts with, and queues for them like any work. |
| Every pass for distinct patients had the job's jitter. | The same rows once for each pass: 70 passes told about 4 times what was paid for | Passes get more jitter as they grow in number. |
| The number of passes followed the exact count, blurred by a uniform draw. | At that draw's edge, one row, once in 6 million jobs | It follows a noisy count. |
| Sets of patients were sorted, encoded and decoded outside any delay. | Their size | Sorting comes before the delay, and coding has a short one of its own. |

I found these by reading, and showed none of them with a client. Nodes were priced rightly: they divide a patient's days, so their losses add up to less than the job's.

## What it gains and costs

[One cap now answers 7,284 such counts](figures-of-0.4.0.md#what-a-cap-buys), and each takes 132 ms of a core on small data, where it took 18. Counts of visits gain 28% to 35%.

`bench/timing` ran three of its cases under (10, 10⁻⁷), at the least price and at 10 and 1,000 times that. In 21 tests of up to 300 rounds, |z| was at most 2.2. They would have shown a leak of
126 µs at best, so they rule out only a gross mistake.

Under a huge cap the jitter is as before, but its mean delay is 4 jitters and not 3.5, and borrowed cores have one too. The machine was too busy to say what that costs. These are peak jobs a second on four shared cores, in turn:

| | Before | After |
|---|---|---|
| `mix` on 12 million visits, against 0.3.0, which always ran first | 1,277; 1,227; 1,341 | 1,147; 1,136; 1,075 |
| `varied`, the same | 607; 657; 738 | 638; 683; 578 |
| `mix` on 6 million, against the commit before, in rotating order | 1,174; 1,124; 906 | 1,217; 1,431; 1,066 |

A longer first slice, so that a small scan need not queue again for its delay, gave 1,423, 1,083 and 1,252 in the last trial. That is no gain, so I left it out.

## Upgrades and reuse

A node of 0.3.0 gives 64 µs to any job that it finishes, so new prices wait for the last node. No charge stores its jitter. A node that finishes a job works it out from the cost, and the new
rule never pays more for time out of a cost than the old one, so old jobs get at least what they paid for.

The same `rho` now buys less noise, so a repeated request would have found its own old answer too noisy, and paid again. Accepting that much noise from any answer would have let a
smaller new offer stand in for a larger one. So new answers have their own fingerprints, and a job also looks under the old ones for what its offer bought then. Under a huge cap there is one set, as before.

## A second reading

The proof held. Integrating the loss directly, at seven orders from 1.05 to 500, three shifts up to the largest allowed and both directions, gave at most 0.92 of the price. The code had three faults.

| Fault | How it showed | Rule now |
|---|---|---|
| An analyst could have one charge scanned twice, with no fault. | Sixty jobs of 15 distinct counts were sent at once, and 20 were charged. Those outlasted the two-minute deadline, and all 20 began again. | Charged work has no deadline. Only its request has. |
| Spinning grew with the square of the number of distinct counts. | Each count raised the job's jitter, and then got two delays of all of it. Twelve counts over three empty years took 5.4 s of a core. | The counts share the jitter, as the price always allowed. The same job takes 2.4 s. |
| A delay passed while its thread had no processor. | By reading. On a machine that is four times overloaded, rows took four times as long and delays did not. | Only time on the processor counts. |

Distinct counts are still slow. With 3 rows a day and 100 days a year, one over three years spins for 0.6 s, and four for 5.6 s. That least jitter comes from the proof, so only a smaller shift would mend it.
Other jobs took 0.01 to 0.3 s. During the flood above, another analyst's counts took 6 ms at the median, as they did without it.

A patient with 100 rows on each of 28 days was then planted in four of eight months, outside the slice that the jobs asked about. The node had one core, and the client another.
The table has the rank statistic z, from the job's own reply and from that of a second job sent just behind it.

| Cap | Query | Jobs for each observer | Reply | Probe | Paid for |
|---|---|---|---|---|---|
| ρ = 10⁶ | Count | 6,000 | 0.3 | 0.0 | 9.3 |
| ρ = 10⁶ | Patients | 880 | −1.1 | 0.5 | |
| ρ = 100 | Count | 625 | −0.9 | −1.4 | 0.03 |
| ρ = 100 | Patients | 47 | 1.4 | 1.8 | |

None is beyond chance. The machine was busy, so this too rules out only a gross mistake. The counts of patients had no slice, so their receipts did not show the part for time.
