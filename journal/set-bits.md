# The price of time in lanes

## The problem

In lanes no instruction or address follows a row. But set bits slow a processor a little, probably through its power: 512 worst patients added up to 0.7% to a slab's time in the prototype.
[Shorter runs](lanes-testing.md#time) found nothing. A slab has a patient's rows of *all* days, so a job can feel a patient who has no day in its range, and who is not protected by that job's charge.

## The shift

Take the effect to add up over lanes. One lane then moves a slab by 0.7%/512 of its time. One more patient takes a lane, and moves at most one patient of each lower class to a lower slab. Heights fall by 1.5 from class to class,
so that is at most three times the tallest lane's. At 4 ns a gate, **the shift is *d* = 0.164 ns for every 1,000 gates of the dearest class's circuit.** That is 20 to 1,200 ns in the cohort mix.
Heights don't always fall so fast, so a node [adds up its tiers' gates](bugs/lanes-moved.md), and takes its jitter for a third of that sum.
It is for a whole patient, however many days they have, since one row can change the bits of a whole lane. It follows from the public classes, and from no shape.

## Quick gates

The shift is a part of a slab's *time*, and 4 ns a gate is only a bound on that. It is about right for a circuit that waits for memory, and six times too much for a merge. So with AVX-512 a node takes a closer bound, if that is less:

| Work | It counts as |
|---|---|
| A gate of an exchange, or of a pass over at least a tile of rows | 1.5 ns. They were measured at 0.35 to 0.65 on a busy Zen 5, and a Zen 4 takes two thirds longer. |
| Any other gate: of few rows, a lookup or a histogram | 4 ns |
| Each vector that is read from a plane or written to one, and each vector of scratch memory | 4 ns more |

A circuit with over 8 MB of scratch memory may wait for memory in any gate, so it keeps 4 ns for all. So do the other kernels. The bound follows from the circuit and the processor, and no price changes.

With 400 runnable threads on 32 cores, the jobs of the cohort mix took 0.26 to 0.94 of the closer bound in their two tallest tiers, where most of the sum lies. The circuits that wait for memory, and so keep the old bound, took 0.46 to 1.02 of that.
One small circuit took 1.5 times the closer bound in its only slab of the tallest tier, with cold caches, and 0.7 in the middle tiers.

A second reading found that the code follows this table, and that its times are known for one processor only. Four minutes of `bench/lanes-timing` on a busy machine showed no leak (|z| < 2), but could have seen only milliseconds.

## Paying on all days is too dear

All jobs together could fit a reserve, if each job's (*d*/*s*)²/2 were in proportion to its part of all the budget of all days. A patient with one kept day bounds that reserve: 1% of a day's cap, or 1% of `patient_share` × ρ if that is more.
The days have no end, so their weights must add up to 1 over a calendar, and I took 1/17,000 for each near day. These are mean delays of each core, by calculation, for three years, *d* = 164 ns, (10, 10⁻⁷) and 104 days a year:

| Job | A reserve for all days | The same with `patient_share: 0.5` | Chosen |
|---|---|---|---|
| Patients within ± 100, at the daily price | 1.3 ms | 0.2 ms | 0.3 ms |
| The same as a wide charge | | 1.5 ms | 2.0 ms |
| A narrow slice, which puts a 250,000th of a day's cap on the base | 81 ms | 11 ms | 2.0 ms |
| The same for 30 days | 490 ms | 68 ms | 7.1 ms |

Most cohort jobs have a slice. The reserve would also take a further 1% of every plain scan.

## The choice

A job in lanes pays for its time on the base of the days that it reads, as other jobs do. If that part of its charge is *t*, and it reads *L* days, it gets the jitter *s* at which

  (*d*/*s*)²/2 = *t* × min(1, *L*/365).

1. **A patient with a kept day in the range** loses at most *t*, which that day has paid. The delay's proof is [the manual's](../docs/privacy.md#why-a-delay-is-worth-its-price), with *n* = 1.
2. **Any other patient** loses at most *t*·*L*/365. Over all jobs that is the sum, over all days, of what each day has paid for time in lanes, divided by 365.
   So for each year of loaded days they lose at most one day's cap, and only if analysts spend all of it on time. Jobs at the daily price spend 1% so, and wide ones 3%: with ten years and 104 days a year, about 0.1% of ρ. **No reserve pays for this, so it is a limit in the manual.**
   Without the factor *L*/365, jobs of single days could make it 365 times more.

**The price does not depend on the gates.** Time gets 1% of the charge, or that times a slice's breadth. A cheap job gives up to an eighth of its charge, to reach a 250,000th of a day's cap, and none gives less than a 15-millionth.
The jitter is then in proportion to the gates, and the node that runs the job scales it to the circuit that it has. So a growing range of days changes no quote, no reuse and no charged job's privacy.
A new job whose jitter would pass a second is refused as too cheap.

## What a charge pins

A job stores its *terms* after its plan's hash: for each part, whether it runs in lanes, what it pays for time, and what a wide charge took a whole patient to lose. A charged job is planned again from those, and is never compiled to be priced.
So it keeps its engine, whatever the dataset's days have become, and a job that paid for no executor's delay is never run by one. The 2% for shapes go by the job's revision of the schema. A waiting job of a revision without them ends uncharged once the dataset has them.

A wrong guess: that a least price by the gates would do, as for the other executor. A retirement lowers the gates, the same `rho` then buys a hair less noise, and the stored answer is no longer accurate enough to be free.

## Plain scans that count rows stay out of lanes

With lanes in the nodes, the delays of plain scans are 38% of the cohort mix's processor time, at ρ = 10⁻⁶ under (10, 10⁻⁷). So I restated them as programs in `bench/lanes`. These are milliseconds of processor time for 60 million rows, from one run on a busy machine:

| Shape | Its part of the mix | On segments, with its delay, in a node | In lanes, with compiling and no delay |
|---|---|---|---|
| `trend` | 9% | 22 | 5 to 8 |
| `rate` | 6% | 29 | 11 |
| `chapters` | 5% | 35 | 22 |
| `top-codes` | 5% | 94 | 285 |
| `median` | 5% | 190 | 317 |

The two that cost most are slower in lanes, and the others would save about 3 ms of the mean job. The time in lanes grows with the patients and a delay does not, so a choice would need the shape, which no price may show.
It could be made after the charge, since the price of time on segments also pays for the set bits. That is untried.
