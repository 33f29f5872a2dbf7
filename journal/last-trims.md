# Last trims of a job's cost, and a price that was too low

## The problem

The cohort mix ran at 4.2 times DuckDB's rate, of an aim of 8, and `adherence` and `top-codes` only tied. The ledger
alone was 7% slower than in release 0.3.0, and answers from shared tables were just at their aims.
**No large gain was found.** [The manual](../docs/performance.md) has the final figures.

## Where the time goes

These are shares of a node's profile, on a busy Zen 5 machine. In none has any function of ours 10% by itself.

| The cohort mix, 16 ms a job | Share |
|---|---|
| The delay, even under a huge cap | 18% |
| Putting rows in order of patient, and the operators | 17% |
| Circuits, decoding, shelving and folds | 17% |
| Reading the index | 10% |
| Finding about 400 segments and their sections | 9% |
| Planning | 4% |
| All else | 25% |

To double the rate, the first four rows would have to fall to a fifth. With none of them at all it would be 2.6 times as high.

| A job | Its largest parts |
|---|---|
| `top-codes` | Noise for 74,000 cells 33%, the scan 12%, the delay 11%, ranking 8%, compiling twice 8% |
| `adherence` | Reading and folding 28%, the operators 24%, the delay 22% |
| On empty days | The scan 23%, of which the delay is 6%; the replicas 14%; the signature 7% |
| From a shared table | Planning 14%, the replicas 13%, deriving 7%, the signature 7% |

## What was tried

Three clusters ran at once on the same four cores, at 15 jobs a second each, and we compared their time for a job. The
load average was about 180, so a difference of 5% is not certain.

| Change | Gain by itself | Kept |
|---|---|---|
| A long list is ranked by its plain totals, and not by reduced fractions | At most the 7% of `top-codes` that this took in the profile | Yes |
| A window reuses its list of columns | 0.5% of the cohort mix, by the profile | Yes |
| Both | `top-codes` from 23.3 ms to 22.5, and the mix from 27.5 to 25.6, which is more than they can explain | |
| The schema states the dataset's size | 22.4 and 26.1 ms, so within the noise | The benchmark states none |
| The sampler makes 32 trials before it uses any, so that none waits to learn its cell | None: at best 34 ns a cell, against 29 to 32 before | No: the commit "Try making the sampler's trials in batches" |

I had guessed that each trial of the sampler waited for the last one's verdict. It seems that the processor runs ahead.

## What is left

- **Patients' numbers.** The 240,000 patients had 731,000 numbers, in five buckets. About an eighth of a job is loops
  over numbers. Numbers follow from [noisy counts](applying-loads.md#patients-numbers), so packing them needs a new argument.
- **Batches of a few rows.** A fold's results go through the operators 1,024 numbers at a time, of which a rare drug
  fills a few dozen. Larger batches could save about a tenth of `adherence`, by calculation.
- **Longer periods** would cut the 9% for segments, and change the format.

## A radix sort's price

`bench/patienttime` had only run on Zen 5. On Zen 3, beside four more copies of itself and a large load, the worst patient
moved its case `pairs, 28 days` by 520 ± 20 µs, where 342 were paid for. On a busy Zen 5 it then took 426 ± 37. The other
27 cases were within their prices, or within 4.6 standard errors of them.

The largest part of that query is a radix sort of 4,352 pairs. Its high bytes are the same in row after row, so in both
of a byte's loops each row waits for the counter that the last one changed. [Earlier runs](patients-executor.md) had
also found that sort at 99% and 124% of its price. So a byte now costs 6 ns, and not 3, and the case pays 480 µs. A
higher price can only lengthen a delay or refuse a query, so no proof changes.

**A false alarm came first.** With `-each 2s`, three cases of ten years seemed to take up to ten times their price. Each
round then had time for one pair of runs, whose first makes the worker's memory, in up to 8 ms. If six of eight rounds
draw the same order, that looks like a sure difference. A round now has at least five pairs, and those cases took 55%
to 95% of their prices.

## The commits that were measured

| Commit | The manual's figures |
|---|---|
| `1332a102`, just before a rebase | Zones and slow nodes; most users who misbehave; two runs of lone jobs |
| `90a97e2b`, likewise | Fresh bursts, with the change of `496ce0be`; slow leaders with a wait; a distant vault; most crowds; the catalog |
| `2c39cc59` | The standard mix and varied queries under a real cap |
| `6dfeec1c` | The other peaks, the ledger and shared tables |
| `f136b0f2` | The cohort mix, loading and warm bursts |
| `81b9c282` | All others |

Some runs gave no figure. This release's client made no report of varied queries on 0.3.0, so that release's own client
sent them later. One run of `bench/failover` ended at its peak, probably because its trace ran out, and that trace is now
longer. A first sitting of `bench/timing` was stopped after 58 of 70 steps, and `bench/rowtime` after 185 lines. Neither had
found a leak. With `protect: day`, `bench/idle` found 18.6 bytes a row on disk.
