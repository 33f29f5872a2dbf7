# OMOP studies in real nodes

## Which datasets get lanes

A schema written by hand, with 104 days a year, 8 rows a day in each table, 64 measurements a day and no yearly limit, had no lanes. Its empty slabs come to 3.4 GB, and the bound was 2 GiB.
A sixth of the ATLAS library was then refused as too slow, and nothing said why.

That bound was from before slabs could stay in a file. What a node must hold is one table of the tallest slab, while it builds it, and the planes that a job reads of that. So the rule now bounds that table, at 1.5 GiB
and 65,536 slots, and all empty slabs at 8 GiB. The bound on rows a year is for each table, since a dozen ordinary tables passed it together over one year. Where there are still no lanes, `Ladder.Obstacle` tries yearly limits and names the highest that would do.

These are from `bench/atlas`, with 150 definitions and 45,000 patients, on one node of four busy cores. Each is one run, under (10, 10⁻⁷), for an error of 500. All gave ATLAS's persons, entries and days.

| Limits | Segments | Slabs | A count's median | Its 90th percentile | The slowest |
|---|---|---|---|---|---|
| The draft's, with 64 measurements a day and 1,000 a year | 49 MB | 0.70 GB | 80 ms | 225 ms | 1.8 s |
| By hand, with no yearly limit | 49 MB | 2.3 GB | 380 ms | 1.7 s | 4.7 s |

**So the aim of 1.5 GB is met only with a yearly limit.** Without one, the slab for the worst patient alone is over 2 GB, and its empty slots must have random bits. Most of the second row's time is the delay,
which is in proportion to that slab's gates: the node's cores were idle for most of a profile.

With `memory_mib: 4096`, the second row's node peaked at 3.5 GB, and at 4.15 GB when the largest circuits followed a build at once. A build's buffer was then garbage on the heap. Since it is mapped and given back, that case peaks at 2.6 GB.

One attrition needed 536 MB of scratch memory, where a job may take 512. At its peak only 440 MB were in use, and small buffers that live long had split the rest. Large circuits now also try placing their largest buffers first, which gives 463 MB.
That view is large because the planner drops a `GROUP BY` whose readers ignore repeats, so its events are not closed up into days. The cohort itself takes 245 MB. Keeping that group would be the better mend.

## A whole study

`bench/study` has age, sex and 38 diseases, each a set of 64 concepts, over ten years. The node had four cores of a machine with 40 to 70 runnable threads, and its slabs in memory. The rows are 60 million, and there was no vault.
These are milliseconds, from three runs of each. The first column is from before the change below.

| | 240,000 patients | DuckDB | A million patients | DuckDB |
|---|---|---|---|---|
| Attrition | 29 to 42, once slabs were built | 90 to 96 | 58 to 85 | 131 to 172 |
| Table 1 as plain SQL | 203 to 273 | 1,049 to 1,156 | 251 to 301 | 1,202 to 1,294 |
| `table_one` | 245 to 258 | | 229 to 268 | |
| `incidence_rate` | 59 to 67 | | 70 to 83 | |
| `kaplan_meier` | 63 to 68 | | 75 to 87 | |
| `adjusted_effect` | | | 3,788 to 3,852 | |
| Slabs | About 4 GB | | 9.4 GB | |

With a vault and 100,000 patients, of whom about 20,000 were members, one cap with `patient_share: 1` bought 28 whole studies, at the script's costs. The 29th was refused at its last step.

## Scattered concepts

Two thirds of a Table 1's processor time was the test of its sets. All sets of a column already shared one decoding of it. But an ID was the product of three tests, of about 13, 12 and 6 bits, and few IDs shared a wide one.
So each ID had a vector or two of its own, in a table of 240 KB. An ID with no neighbour is now the product of five tests of about six bits, whose table fits the nearest cache.

These are nanoseconds for one row of a slab with AVX-512, the medians of three alternate runs of `BenchmarkConceptSets`:

| Sets | IDs from 31 bits, before | After | From 400,000 neighbours, before | After |
|---|---|---|---|---|
| One of 64 | 671 | 588 | 501 | 365 |
| One of 5,000 | 12,321 | 8,506 | 6,835 | 6,188 |
| 40 of 64 | 7,467 | 4,402 | 5,100 | 4,263 |
| 40 of 1,000, which keep three factors | 57,082 | 59,477 | 45,812 | 45,855 |

On the node with a million patients, this change alone took `table_one` from 347 ms to 213 and 236, and `adjusted_effect` from 4.1 s to 3.4 and 3.6. Those are medians of three, with the old build between the two new ones.

I had expected five factors to win everywhere. With 40,000 IDs the wide tests are shared after all, and five factors had 37% more gates. So they are used up to about 8,000 IDs.
An ID of a set holds about 25 bits, and a load from a table in that cache tells 8 or 9. So little more can be had from raw IDs.

## What is left

- **Compiling is about 1.2 s of `adjusted_effect`,** on one core. Each of its seven passes records its 900 totals again for every class, although that part of a circuit is the same in all. It takes 2.2 s even on 6 million rows.
- **Each pass derives its rows again.** Testing the sets is about 0.5 s of that job on four cores. Keeping rows between passes would need state in the holders that erasures must reach.
- **[The hierarchy's order](vocabulary.md#how-a-concept-is-stored) is not built.** It will matter for sets of thousands, which cost about 1.3 ns for each ID and row of a slab.
- **OMOP's slabs are large,** at 65 to 160 bytes a row. Every concept and ID has its 31 or 32 planes, and a patient's class gives them room in all tables. The study was not timed with slabs in a file.
