# One delay for many scans

## The problem

Under a real cap a node spends most of its time in delays, and [200 machines](200-machines.md) served a tenth of their target. Delays are noise, and independent noises add up as squares,
while the time that they take adds up plainly. So a node with a queue spins far longer than its jobs have paid for.

These are mean milliseconds of one core for a job under (10, 10⁻⁷). Cohort jobs offer ρ = 10⁻⁶, and their scans are of 60 million rows on a busy machine. The *floor* is the least delay that the proof allows.
"After" is a scan that runs alone, with all the changes of price on this page.

| Shape | Scan | Shift, ns | Floor | Delay | After | Most of the shift was |
|---|---|---|---|---|---|---|
| `trend` | 0.6 | 34 | 2 | 52 | 27 | The day's 20 ns |
| `rate` | 1.4 | 56 | 3 | 70 | 36 | |
| `chapters` | 2.8 | 150 | 9 | 48 | 42 | Two stray rows |
| `top-codes` | 4.4 | 1,024 | 62 | 132 | 112 | Two reads of a cold table |
| `median` | 3.2 | 1,028 | 62 | 133 | 179 | Sixteen stray rows |
| `patients`; `patients-by` | 3.6; 6.8 | 316; 456 | 87; 126 | 118; 143 | 48; 63 | The index: 262 ns |
| `include-exclude`; `criteria` | 8; 11 | 1,273; 1,497 | 349; 414 | 377; 447 | 120; 128 | The index: two thirds |
| `then`; `new-use` | 13; 10 | 1,370; 1,155 | 357; 300 | 390; 328 | 202; 155 | The index, and shelving rows |
| `readmission` | 25 | 647 | 130 | 152 | 152 | Shelving |
| `last-value` | 2.0 | 1,264 | 105 | 182 | 140 | Shelving and sorting 16 rows |
| `bands-of-use`; `adherence` | 5.1; 2.8 | 636; 952 | 51; 76 | 100; 134 | 89; 129 | Fetching code and tables once |
| The cohort mix | | 774 | 157 | 198 | 100 | |
| The standard mix on its visits, at 2 × 10⁻⁷ | | 93 | 1.8 | 49 | 32 | 34 for two counts, and about 150 for two scatters |
| The same with 24 days a year and one row a day, at 10⁻⁶ | About 1 | 57 | 0.3 | 7.3 | 7.7 | 27, and about 85 |
| Varied queries there | | 338 | 1.5 | 26 | 19 | |

So there were two problems. Cohort jobs stood at the floor, and half of their shift was [the index](index-by-code.md#weighing-the-index-against-its-delay). Plain jobs were far above it, because cheap jobs on narrow slices buy a long jitter.

## The design

A *convoy* is up to 36 scans that run one after another on one core, and then share one delay. No result leaves before that delay has ended.

- A scan may join one if its jitter is over 64 µs, and its work is estimated at no more than four times its own delay. So nothing changes under a huge cap.
- Scans are sorted into *classes* by their jitter, which differs by at most eight times within a class. A convoy is of one class, so a short job never waits for a long job's delay.
- A class's convoy leaves at once if fewer convoys are under way than there are cores, or if none of that class is. Otherwise its scans wait until that is so. An idle node thus runs each scan alone, as before.
- Users take the seats in turn, so that a flood from one of them keeps nobody else waiting for a later convoy.

## The argument

Let scan *j* have the jitter *s*ⱼ, and let a patient move its time by *r*ⱼ·*s*ⱼ. The job has paid for *r*ⱼ²/2, and the planner keeps (α + 3)·*r*ⱼ ≤ 1/20.

1. **Who rides together is public.** It follows from the scans' jitters, users and arrivals, and from the ends of earlier convoys, which are already released. It is settled before any of them reads a row, and nobody joins later.
2. **Only the convoy's end shows.** The core is busy from the first scan's start to the delay's end, under one turn, with one rhythm of pauses that runs on across the scans. Every scan returns at that end,
   keeps its reserved memory until then, and reports as its time a part of the whole convoy's, in proportion to its public estimate.
3. **No account follows a single scan's time.** The turn queues for cores as one of its users, who is chosen beforehand, with the sum of the scans' public estimates. Each user's share is charged only at the end, with that part.
4. **The price holds.** The convoy's jitter is *S* = √Σ*s*ⱼ². The patient moves its end by *r* = Σ*r*ⱼ*s*ⱼ/*S* jitters, and *r*² ≤ Σ*r*ⱼ² by Cauchy and Schwarz. So a loss of *r*²/2 is within what the scans paid, however an analyst arranges them.
5. **The distribution must be steeper.** Call *w* = Σ*s*ⱼ/*S* the convoy's *crowding*. It is at most 6. Now only (α + 3)·*r* ≤ *w*/20 is known, so a delay of 12 draws would be too short too often. It is the sum of *m* draws of mean *S*/*c*:

   | *w* up to | 1 | 2 | 3 | 4 | 6 |
   |---|---|---|---|---|---|
   | *m* | 12 | 14 | 15 | 16 | 17 |
   | *c* | 3 | 3.3 | 3.3 | 3.2 | 2.9 |
   | The mean, in *S* | 4 | 4.2 | 4.5 | 5 | 5.9 |
   | So *w*² equal scans spin this many times less | 1 | 1.9 | 2.6 | 3.2 | 4.1 |

   [The proof](../docs/privacy.md#why-a-delay-is-worth-its-price) keeps its steps, with *m* − 1 for 11 and a shift of *u* = ±*c*·*r* units. A delay is too short below (1 + α/3)·|*u*|, as before. Two bounds are tighter.
   Step 2 takes Taylor's remainder as an integral, *F*(*u*) ≤ 1 + *u*²∫(1 − *t*)·*F*″(*tu*) d*t*, in place of the largest *F*″. Step 4 keeps the factor exp(α*tu*(1 − (*m* − 1)/*y*)) also where it is below 1.
   With α|*u*| ≤ *c*·*w*/20, the weighted means of both integrals are at most (63/64)/*c*². That leaves each scan's noisy count of rows its 1/64. A test computes this for every column, and another integrates the loss directly.
6. **δ does not grow.** All of a patient's delays are too short with a chance below 2ρ(α + 3)²·(*c*/3)ᵐ·(*w*/20)ᵐ⁻²/*m*!, for the worst column. That is the first one, so the documented bound stands.
7. **Cancelling shows nothing more.** A scan that has a seat reads all its rows, even if it is cancelled, and returns only at the convoy's end. The convoy stops only once all of its scans are cancelled, as one scan alone would.

## Less delay for days that come from totals

A job's jitter *s* is for a patient with *n* kept days in its range, and each day pays *p* = *n*·(*d*/*s*)²/2. But [no row moves the time of reading a total](running-totals.md#time).
If a patient can have only *n*′ kept days among those whose rows a pass really reads, that pass gets the jitter *s*′ = *s*·√(*n*′/*n*).

- A patient with *j* ≤ *n*′ days there loses (*j*·*d*/*s*′)²/2 ≤ *j*·*n*′·(*d*/*s*′)²/2 = *j*·*p*. Building a total and scanning the rest read different days, so each day still pays once.
- They move the pass by *r* ≤ *n*′·*d*/*s*′ = √(*n*·*n*′)·*d*/*s*, which is within the planner's bound.
- *n*′ is the sum of *M* over the unbroken stretches of days that are read, or *n* if that is less. Which totals exist is public.

## A second reading

Points 1, 4, 5 and 6 held, and so did the last section.

- **Point 7 failed.** A cancelled scan at first skipped its remaining rows. I had argued that the next scan's start then moves no further than the patient moves the earlier ones. But a scan looks for a cancel only between steps.
  So a well-timed one turns a few nanoseconds, which have no delay yet, into a whole step, and 35 scans can each do that. A seated scan now ignores its cancel.
- **A panic** in one scan is raised again on that scan's own goroutine, after the convoy's end.
- **A hung disk** holds up a convoy for as long as it held up a core before. Failed checks count for the whole disk, so the later scans give up at once.
- **Nothing is published on the way.** A total is built outside any convoy. Columns enter the cache, and buffers return to their pools, before the delay, as they do in a scan that runs alone.
- **The rule for the index** is not monotone in the days, so a node must weigh the same range as the planner. Nothing changes a scan's days after it is priced, and both compile a program's passes with the same code.

## What each change gains

The cohort mix ran on 60 million rows under (10, 10⁻⁷), on one node with four cores of an idle Zen 3 machine. Seven builds ran side by side, three times. They had a limit of 8 ms of jitter, and the old price of a stray row.
The client checked charges by the new prices, so that check failed for the four builds with older ones, and passed for the rest.

| Build | 16 clients: jobs/s | p99, s | 64 clients: jobs/s | p99, s |
|---|---|---|---|---|
| None of the changes | 13; 14; 12 | 6.7 to 11.6 | 12; 11; 11 | 22 to 24 |
| Only the shorter jitter | 12; 14; 13 | 6.7 to 11.4 | 12; 11; 12 | 21 to 23 |
| Only weighing the index | 19; 21; 20 | 5.1 to 7.4 | 19; 18; 18 | 18 to 19 |
| Only convoys | 18; 20; 18 | 2.4 to 3.0 | 28; 25; 26 | 5.8 to 7.3 |
| All but convoys | 23; 26; 24 | 6.0 to 7.8 | 23; 21; 22 | 18 |
| All | 33; 37; 33 | 1.1 to 1.2 | 48; 51; 48 | 2.1 to 2.2 |
| All, under a huge cap | 197; 226; 211 | 0.5 to 0.7 | 183; 216; 202 | 4.9 to 6.7 |

With the final prices (2c39cc59) it was 36, 35 and 35, at a p99 just under 1 s. The next table has three nodes on 16 cores and 160 clients, in turn with the commit before this work.
Other changes of the same hour are in it too, and other benchmarks ran beside the newer build. The shorter delay for days in totals was not measured by itself.

| Jobs/s under a real cap | 28aea9f5 | p50; p99, ms | 2c39cc59 | p50; p99, ms |
|---|---|---|---|---|
| The standard mix, just after the load | 1,149; 1,078; 1,020 | 20; 1,500 | 1,513; 1,654; 1,728 | 83; 230 |
| Next | 1,216; 1,236; 1,220 | 19; 1,300 | 1,932; 2,064; 1,970 | 73; 210 |
| Varied queries | 300; 307; 273 | 57; 3,100 | 818; 808; 875 | 113; 580 |

**Convoys cost the median job.** On a full node a light user's scan used to pass the heavy users' queues. It now waits for a convoy, and for that convoy's longer delay.

At 5 billion rows a node has 126 million and one core, and serves a fifth of the jobs. So the aims are 10 cohort jobs and 200 plain ones a second. One such node was tried just after a restart, where it also planned, charged and answered every job.

| Offered a second | Answered a second, by run | p99, s |
|---|---|---|
| 10 cohort jobs | 10; 10; 5 | 3.0; 3.2; 15 |
| 50 plain jobs | 49; 48; 43 | 1.2; 1.1; 3.0 |
| 100 | 65; 58; 55 | 7.1; 8.9; 8.0 |

**Both aims are still missed.** I had calculated over 100 plain jobs a second, and took no profile. Two guesses: each class gets an equal part of the core however few scans it has, and a cold node builds totals, each with a delay that it shares with nobody.

Three nodes with one core each for scans then took 48 clients under a real cap, while the leader was killed or paused. None of 33,000 answers was wrong, and 95% of their intervals held the exact value.

## A third reading

**Point 2 had a gap.** A scan begins with steps that cannot pause: it makes its result, compiles its program and builds its tables. Alone, it does that before any row. In a convoy it did so just after the rows of the scan before it.
A request that waits for the core feels such a step, and an analyst can make one last milliseconds. So it could show when those rows ended, with no delay added.

- Every scan of a convoy now makes its result, compiles and builds its lookup tables before any of them reads a row. That work follows from the queries and the segments' layouts, and each scan has reserved its memory already.
- A scan's working table is still cleared just before its own rows, since the price takes a small one to be in the cache. So a scan of over 2¹⁸ cells, for which that is a long step, joins no convoy.

## How long a jitter is worth buying

A job on a narrow slice bought up to 25 ms of jitter, to bring its price down to a 50-millionth of a day's cap. I priced the paid jobs of 13 runs of `ration sim --reuse` again under other limits.
They cover six workloads, for 14 days at 30,000 jobs a day or 56 at 1,500, and two had 100 days a year. The last two columns are for the standard mix on the health dataset, at ρ = 2 × 10⁻⁷.

| Jitter; price, as a part of the cap | Time's part of a cap in the worst run | Mean delay, ms | Time's part of those charges |
|---|---|---|---|
| 25 ms; a 50-millionth | 0.8% | 58 | 0.5% |
| **12 ms; a 15-millionth** (kept) | 0.84% | 32 | 1.8% |
| The same, and slices may spend twice as much | 1.5% | 31 | 1.8% |
| 8 ms | 0.84% | 24 | 3.1% |
| 4 ms | 1.2% | 15 | 7.4% |
| 2 ms | 2.8% | 11 | 14% |

The simulator alone would allow 4 ms, and I first chose that. But its jobs are far dearer than those that a cap can serve at 1,000 a second, and these would then lose 7% of their budget.
Even the kept rule has a cost: 2% of a cap now pays for 300,000 narrow jobs of a year on one day, and not 500,000.
With the final prices the simulator gave 1.12% on `one-offs` and 0.94% on `feasibility`, over 42 days, and 0.80% on `exploring` over 14.

## The prices on an idle machine

`bench/rowtime -only 'lone|an index'` and `BenchmarkWorstPatient` ran three times on an idle Zen 3. These are medians, in nanoseconds for a patient-day.

| The worst row known | It took | It paid |
|---|---|---|
| In a warm table of counts; of a median; of sums | **92 to 100; 88 to 93;** 53 to 60 | 82, and now 122 |
| In a cold table; in a total | 221 to 299; 223 to 333 | 525; 597 |
| Of patients in 1; 61; 120,000 groups | Up to 5; 134; 348 | 47; 187; 1,064 |
| In an index | Up to 97. Means were noisier, and up to 221 ± 120. | 183 |
| 52 cohort programs | At most 83% of the price | |

So [a stray row](failing-rows.md#a-second-reading) is slower on Zen 3 than on Zen 5, where it had been measured. It now pays 100 ns and not 60.

Checking the new limits against stored jobs showed one more fault. A job that release 0.3.0 had priced could be finished on segments, whose shift can be larger, with only 64 µs of jitter.
An unfiltered count at ρ = 10⁻⁶ then lost 9 × 10⁻⁸ where it had paid 3. It now gets the jitter that its own price buys.

## Fuller convoys

A further convoy of a class used to leave whenever there were fewer convoys than cores. Jobs in lanes are in no convoy, so on a full node most plain scans still rode alone.
It now leaves only if no work waits for a core, or if its first rider has waited for 100 ms. A class with no convoy under way gets one at once, as before.

Point 1 still holds. Whether work waits for a core is what any request can see by asking for one, and it changes only at pauses, which come alike in rows and in delays. The riders are still settled before any reads a row.

[An earlier trial](steady-scatters.md#fuller-convoys-which-are-not-kept) saw one job wait for 21 s. By reading, a convoy queues as one of its users, and that user's later, shorter work may pass it for 100 times its length.
That is 21 s for a convoy of 210 ms, and with one convoy to a class every other user's scans wait behind it. The limit of 100 ms is for that case. It is looked at whenever a scan arrives or a convoy ends.

A second reading, against `dispatch` and `Cores.Contended`, found no hole.

## Not built

| Idea | Why not |
|---|---|
| Letting a scan join a convoy that is under way | Whether it still could tells that the delay has not ended, and the rest of that delay is then no longer the noise that was priced. |
| One delay for all cores | A patient may move only the slowest core, so each must still spin for that core's whole jitter. |
| Pricing a cohort's work for each patient once, and not on every day | It is at most a quarter of a long query's shift, and nothing in the dearest shapes. |
| Loops that no stray row can upset | That is the largest gain left: a scatter's shift would fall by up to four fifths, and the index would pay again. I did not try it then. [A fence does it](steady-scatters.md). |
