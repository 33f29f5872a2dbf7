# Less work for a scan in lanes

## The problem

On 200 one-core machines, scans were 79% of a node's time at the peak of the cohort mix: circuits 33%, making marks 18%, the delays of plain scans 14%, their rows 6%, the delays in lanes 4.5%, and compiling 4%.
One node of four cores had much the same profile. No single part is large, so this page is a list of small gains, and of what gained nothing.

## The method

Times of circuits are milliseconds of one core for 60 million rows, on a busy Zen 5, with all marks made beforehand. They are the least of two or three alternate runs of 293 jobs of the mix, whose totals were all compared with the row-by-row engine's.
Differences under 5% are noise. Shares are from profiles of a whole node.

## What each change gains by itself

| Change | Before | After |
|---|---|---|
| **One tail for all classes.** What follows the fold of a patient's rows depends on no height, so classes share it as a second circuit. | `adjusted_effect` 2.1 s, in an earlier trial | 0.85 s |
| **Circuits by form.** A circuit never sees a mark's filter, so programs that differ only in those share their circuits. | Recording is 5.3% of a node | 2.2% to 3.0% |
| [One fence for sixteen rows](bunched-scatters.md) | On the cluster, plain delays 13.9% and fences 3.4% | 8.1% and 0.7% |
| [Fuller convoys](convoys.md#fuller-convoys), on four cores | Convoys 14.9%; 15.3%. The p99 803; 593 ms, and the slowest job 2.9; 2.7 s | 11.9%; 13.5%. 443; 436 ms, and 1.2; 1.3 s. The median rose from 45 to 53 ms. |
| **`Near`,** below: `new-use/1`; `readmission/1`; `then/1`; `then/2` | 5.9; 6.2; 16.4; 35.0 | 2.8; 4.2; 14.6; 29.7 |
| The same with AVX2 | 8.2; 9.4; 21.3; 45.6 | 4.8; 6.4; 18.3; 38.0 |
| An exchange in four logic instructions, and not five, as a loop in C | 78 ns a slot | 70 |
| **Butterflies,** below: `then/1`; `then/2` | 14.4; 29.6 | 13.0; 25.6. AVX2 is unchanged. |
| Decoding two bits of a group with each gate: `patients-by/2` | 6.9 | 6.5 |
| [Quick gates](set-bits.md#quick-gates), by calculation | The mix's circuits weigh 0.49 million gates | 0.28 |
| [The jitter of all tiers](bugs/lanes-moved.md), which is a fix and **costs** | Delays in lanes 4.5% | 8.8% on the cluster, before quick gates |

**Forms.** A form must have all that a circuit follows from, or a job gets a wrong answer. The first version left one thing out: whether two Reads have equal filters, when only one has a mark, which decides the rows that later codes remove.
A test now swaps the filters and days of random programs, on slabs of a later revision, and it finds that omission.

**`Near`.** "A row within 30 days" took a running copy of the day, a subtraction and a comparison, which is ten loads and stores for each bit. One instruction now does all three in registers.
Where both sides have the same slots, the old way also copied the day twice.

**Butterflies.** A 64-byte store takes two cycles, so stores limit a sort. Keys are compared from their highest bit, so a bit can pass through several exchanges before it is stored. Eight rows and their twelve exchanges just fit
32 registers. That needs a bitonic merge, which is used if it has at most an eighth more pairs than the odd-even one. In C it took a slot from 72 to 42 ns, and butterflies of four rows took it to 55. A quarter of the pairs are in no butterfly.

## Together

The cohort mix on four cores of a quiet Zen 3, with AVX2, a vault and the cap (10, 10⁻⁷). The builds took turns. The later one also has other changes of the same day, to the ledger and the planner.

| | Jobs a second | p99, ms | The slowest, s | A core's time for a job, ms |
|---|---|---|---|---|
| 6ba770c1 | 152; 158; 168 | 667; 1,147; 716 | 4.1; 3.8; 4.1 | 26.3; 25.1; 24.0 |
| affd34b5 | 188; 181; 185 | 459; 561; 430 | 1.8; 2.0; 1.9 | 20.1; 20.9; 20.4 |
| DuckDB 1.5, just after each of those | 56; 34; 47 | 890; 2,529; 926 | | |

That is 3.9 times DuckDB by the medians, and 3.2 from the worst run to its best. The aim of 4.5 is missed. Of 300 sampled answers none was wrong. Those answers were checked on other cores while DuckDB ran, which may have slowed it.

## What stands in the way

**Memory.** Making a mark takes 3.0 ns for each vector that it reads. A bare loop in C with the same streams and prefetches took 2.2 to 2.6, and one that reads a single stream in order 1.8 to 2.0. Marks, and about half of the circuits' time, are such reads.

| Tried | Result |
|---|---|
| Planes with each row's bits side by side, with prefetches by bit, in order, of one line in eight, or none | 8% to 80% slower |
| Reading a slab's planes in order just before its circuit | 30% slower |
| Prefetching to the second cache, past the caches, half of the lines, or by plain loads | 7% to 97% slower |
| No prefetches | 25% to 30% slower |
| Prefetching the mark that is written | Nothing |
| Prefetching up to eight tiles ahead in a pass with few planes | A quarter off circuits that read only marks, and nothing on the mix |
| Prefetching the next slab between the exchanges of a sort | Nothing |
| Holding both rows of an exchange in registers, to compare in one instruction a bit | Slower |

**So only fewer bytes would help, and better caching gives few.** A model replayed 3,000 jobs in lanes on 500,000 patients, and counted the megabytes that a job reads and writes for its marks.

| Memory for marks | None | 256 MB, as now | 512 MB | 1 GB | Any |
|---|---|---|---|---|---|
| MB for a job, once warm | 271 | 156 | 147 | 135 | 121 |

Keeping a mark at its first request, or weighing marks by the planes that they spare, changed that by 1%. The exclusions of `criteria` are a fifth of it, and ranges that don't end at the newest day a twelfth.

| Not built | Why |
|---|---|
| A mark for each patient, with the last day of a passing row | It is 7 to 18 times smaller, but a miss reads the days too. By calculation it breaks even over a few thousand jobs. |
| One pass that makes the marks of several waiting jobs | By calculation it saves 5% of a node with four jobs waiting, and nothing with one. Jobs have no stage in which they wait unstarted. |
| Doing other jobs' work during a delay | The delay's length then shows in how far that work has got, unless the work is shorter than every delay, and the shortest are near zero. Holding back all replies by a shared noise would do, but a request's planning and the ledger's messages show the core too. |
| Plain scans in lanes | Those with long delays are [far slower there](set-bits.md#plain-scans-that-count-rows-stay-out-of-lanes). |
| Machine code for each pass | By calculation it would save up to 9% of a node. It needs executable memory, and a new argument that no address follows a row. |
| Deriving each tier's marker from the first one's | 1% of a node |
