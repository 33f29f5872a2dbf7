# Scans in legs

## The problem

Two [steps that cannot pause](steps-that-cannot-pause.md#what-cannot-be-mended-this-way) still came among a scan's rows: reading a column for which the cache has no room, and compiling a huge scan again.
Each showed another request when the rows before it had ended, with no noise.

## The rule

**Among a scan's rows, such a step comes only straight after a delay.** That delay is like the one at the scan's end, with the same jitter, or the convoy's. The rows from one delay to the next are a *leg*.

## The argument

1. **Each leg is like one more core.** All that shows of it is its time plus a fresh delay. The legs divide the work on a patient's rows among them, so their shifts *r* add up to the job's, and the squares to less than its square.
   That is [the rule for many delays](../docs/privacy.md#why-a-delay-is-worth-its-price), and the price stays as it is. A cohort query already pays for [caches that are emptied between any two days](cold-days.md).
2. **In a convoy,** the first leg of a scan ends the rows of the scans before it, so every delay has the convoy's jitter. The shifts of all legs again add up to the convoy's.
3. **Which sections are late is settled before the first row.** The scan holds on to those that it found or read then, so the cache can't drop them. Any other needs a leg, even if the cache has it by then. Otherwise another job could fetch
   or evict a section at a chosen moment, and see whether the scan had got there.
4. **Where a leg ends is settled when it begins,** after a delay. It follows from the sections' sizes, and from the memory that other legs have borrowed. They take and return that only after delays of their own. Reading ahead also starts only then.
   So the number of legs can show [the segments' sizes](reading-only-paid-days.md), as the reads always did, and nothing else about the rows.
5. **A scanner knows before its first row whether it has dropped a program.** If so, a core adds a delay at each change of layout, whether or not another core has just compiled it. A cohort's reader does so at each segment.

A table of patients is now read before the first row whatever the room, since its arrays stay in any case.

## What it costs

A delay is four jitters on average, so one for each segment would have made 200 for three years of five buckets. A leg therefore reads on as far as it can borrow memory. A node lends 32 MiB, or a sixteenth of the size of its cache if that is more.
One leg gets a quarter of that, or an equal share if over four are under way. For a minute after any scan has lacked room, none joins a convoy, since [each leg would have the convoy's delay](bugs/convoy-in-legs-is-fifty-times-slower.md).

One busy node with a cache of 1 MiB had three years of 500 rows a day, under (10, 10⁻⁷). These are the medians of seven jobs at ρ = 10⁻⁴, in ms, in three turns.

| Query | Release 0.4.0 | In legs |
|---|---|---|
| A filtered sum | 16; 16; 16 | 34; 42; 21 |
| A count of patients | 28; 24; 26 | 34; 38; 33 |
| A cohort with `EXISTS` | 245; 231; 197 | 545; 554; 518 |

With 8 MiB to lend, the cohort took about 2,100.

A scan whose columns fit has no further delay. A huge scan of two layouts is compiled for each while it prepares too, so that it knows its sections.

## Options not taken

| Option | Why not |
|---|---|
| Refusing a job whose columns don't fit | Whether they fit changes by the second, on nodes that are chosen after the charge. A node with more rows than memory would answer no wide job. |
| Reading all late columns before the first row | That is the memory which the node lacks. |
| A shorter delay for a leg of few days | Batches and a cohort's later passes move work from one leg to another. |
