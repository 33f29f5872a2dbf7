# Running a patient's operators in a bounded time

## The problem

A cohort query joins, groups and sorts the rows of each patient. Three things are asked of the engine at once.

- **Time is a channel.** A job's delay must hide all that one patient adds to its time. Under (10, 10⁻⁷) [the proof](../docs/privacy.md#why-a-delay-is-worth-its-price) needs a mean delay of
  about 600 times that. A patient can have 17,500 rows in ten years, so each nanosecond for a row is 10 ms of delay. Testing every pair of a patient's visits and lab results would need minutes.
- **No row may cause a failure,** since a failed job tells of that row for free. So nothing may overflow, spill or run out of memory.
- **Speed.** A skeleton written by hand for each shape takes 0.8 to 1.5 ns for a stored row.

## The argument about time

Time is priced from a *shift* *d*. What the price needs is this: **a patient whose rows lie on *k* of the job's days adds at most *k*·*d* to the mean time.** It needs no bound for one day by itself. So a single
diagnosis may switch on the work for all of a patient's other rows, as long as that work is within their own days' share.

1. **Every loop is over something whose amount is bounded for each day.** A read yields at most `rows_per_day` rows a day. No other operator yields more rows than it takes, except a join. A join's pairs are bounded by
   one side's rows for a day, times the most rows of the other side that one row can match. That is all of them, unless the condition limits the days between the two, or a side has one row for each key.
2. **The compiler that picks a loop also adds its price.** Methods follow from the program and the schema. No method is picked by looking at rows, such as "skip the sort if the batch is in order", because one
   patient would then change the time of their neighbours in the batch.
3. **A row's time does not depend on other patients' rows.** Sorts are by radix, or by insertion among at most 16 of one patient's rows. Searches stay within a patient. There are no hash tables, so there are no collisions.
4. **Steps are evened out.** One row in 128 starts a page, and one in 2,048 a batch. The first page and the first batch of each shelf have random lengths, so a row raises the chance of a step by its share,
   as [for tiles](paying-once-for-size.md#a-fixed-layout-with-random-ends-survives).
5. **The rest is the same with and without the patient.** Arrays of state and the loops over them follow from the bucket's padded number of patients. Tables of codes are built before the first row is read.

The constants in `cohort/price.go` are estimates, as those of a plain scan are. Two of them rest on an assumption. A patient's state is priced as one read of the shared cache for each day, and not
of memory, because the job wrote that array just before it read the rows. A result of up to 8 MB is priced likewise. A neighbour who floods the shared cache could make those reads ten times slower.
So could a move to a core that does not share that cache.

Unlike a plain scan, a program does more work for a row that passes its filters. Doing equal work would cost every stored row the 40 ns and more of the worst one, where a row that fails now takes about one. The price does not need it,
as it supposes that every row of the patient passes.

Two rewrites follow from the program alone, so the price is still that of the loops that run. A criterion such as `NOT EXISTS`, with no condition between the two rows, takes no step: it clears patients' flags
in a loop over all numbers, after its pass. All exclusions from one table share a reading. And where only patients are counted, a read of no columns is a fold.

A table of patients is [looked up](patients-and-enrolment.md), after the anchors and only for anchored patients.

## The argument about failure

`Check` works out the range of every expression and every sum from the declared domains, and refuses a program in which one could pass 2⁶⁰. Division by zero is NULL. The same sums that bound a
patient's time bound the words that their batch can take. All other memory is the bucket's arrays of state, and at most one copy of the rows that are read.

## Avoiding pairs

| The question | Method | For each row |
|---|---|---|
| Has any, how many, first or last day, total | A *fold*: an array by patient, updated while the rows are read. Nothing is stored or sorted. | One access |
| Any such row before this one | A fold of the first day, and one comparison | The same |
| Rows within some days of this one | Both sides are in the order of their days, so two pointers walk them. | Constant |
| Rows with the same visit or code, perhaps within some days | A radix sort of one side, and binary searches | log *n* |
| A count or sum over those rows | The difference of two running totals | Constant |
| Their least or greatest value | A running extreme if the window is open at one end, and otherwise doubling | Constant, or log *n* |
| Any such row that also passes one more comparison, as in `day BETWEEN start AND end` or `a.id <> b.id` | The least or greatest of that value | As above |
| Anything else, such as an `OR` across both rows | Pairs, a thousand at a time, at their true price | The rows that can match |

## The worst patient

`BenchmarkWorstPatient` times patients who have every row that the limits allow on 1,000 days. The plain sum of the constants was up to a third too low on a busy machine, so jobs pay one and a half times that sum.
These are nanoseconds for each patient-day, measured and then paid.

| Method | 2 rows a day | 16 rows a day |
|---|---|---|
| Fold | 21; 168 | 232; 483 |
| Keep the rows | 67; 234 | 677; 1,032 |
| Within 30 days | 100; 324 | 1,039; 1,752 |
| A window by day | 109; 318 | 1,166; 2,040 |
| A radix sort | 151; 375 | 1,449; 2,160 |
| Binary searches | 494; 801 | 5,114; 6,432 |
| All pairs | 45,000; 109,000 | Not run |

**A second reader** repeated this with 16 rows a day, pinned, at a load average of 210 on 32 cores. The benchmark now takes the thread's processor time, since a delay too leaves out the time for which it has lost its core.
Of 48 medians, 9 were above the price. Binary searches were at 1.00 to 1.28 of it in all four runs, so a halving now costs 4 ns and not 3. The other methods passed it by 4 to 11%, and a radix sort once by 24%. That is not mended:
a margin of 1.75 or 2 would refuse one of the tests' questions as too slow.

Comparing results with the naive twin hardly tests the bounds, since a bound that is too low rarely changes a result. Two planted errors in them passed. A test that holds each operator's bounds against
the twin's rows caught both, and found a real one: keys that are always NULL were taken to match nothing under `IS NOT DISTINCT FROM`.

## Speed

The aim was 8 times DuckDB's rate. Whole jobs reached about 3 times, and some shapes were slower. [An index by code](index-by-code.md) came later. All figures here are for 60 million rows, on a machine so busy that repeats differ by a third.

| Change | Measured on | Before | After |
|---|---|---|---|
| One pass for all filters of a table | Ten criteria over five years, on one core | 81 ms | 37 ms |
| Patients' bits for up to 512 groups, and not 128 | `patients-by`, on one core | 59 ms | 27 to 34 ms |
| A wide scan keeps its core for 5 ms unless short work waits | A node's time for a job of the mix | 63 to 79 ms | 51 to 60 ms |
| A byte of state where a count is not needed, shelves of 1,024 patients and not 256, and one worker for all segments | The same; not measured apart | 49 ms | 41 ms |
| Arrays of over 65,536 places are reused, and not allocated | `adherence`, on a node | 35 ms | 21 ms |
| Huge pages, which nodes use anyway | Eight programs, on one core | | From 16% slower to 20% faster |
| Fetching a whole window's planes first | The reader | 0.95 ns a row | 1.15 to 1.25, so dropped |

What was left then:

- **The reader takes 0.95 ns a row,** where its 4 bytes could stream in 0.24. With the segment in the cache it takes 0.44. A segment of 28 days has only 20,000 visits at this size, so a plane is 2.5 KB,
  and fetching hardly overlaps with work. Longer periods for old days are the next thing to try.
- **A node takes about twice the engine's own time.** Its buckets have 76,000 numbers for 48,000 patients, jobs displace each other's state, and each job is also planned, charged and stored.
- **Patients by many groups** is a plain scan, so every row writes to its patient's cache line, even if it fails the filter. Skipping those rows would be sound at today's price. I wrote that and took it out again,
  because a plain scan promises that no filter changes its work.
- **`top-codes`** spends over half its time drawing and ranking noise for 74,000 groups. **`median`** spends a third in its delay, even under a huge cap.
