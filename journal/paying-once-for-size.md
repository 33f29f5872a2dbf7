# Paying once for a segment's size

## The problem

[Time is now cheap in budget](price-of-time.md), and dear in spinning. A job's delay is in proportion to its *shift*, the time that one patient-day can add. A patient count with one condition has a shift of 610 ns:

| Part | ns | Follows from |
|---|---|---|
| The row's own work | 10 | The number of rows |
| Every 512th row starts a cache line in each plane, and moves the planes | 120 | The number of rows |
| The patient's entry is stored, sorted and counted in memory | 480 | Addresses that the row chooses |

With buckets, each of 40 groups must add the whole delay, since any of them may hold the patient. For three years that is 40 × 48 ms, against 1.45 core-seconds of real work. Cohorts are
far worse. With 100 days a year, 20 rows a day and ten years, a patient has 17,500 rows. At 490 ns each the proof needs a jitter of 1.3 s, and the job is refused.

Everything below is calculated. [Segments](segment-format.md) have since been built with the fixed layout, and without dummy rows.

| Design | Shift of a row | Three-year count: delay in each group | That cohort query: delay in each group; jobs/s on 200 cores |
|---|---|---|---|
| Today | 610 ns | 48 ms | Refused |
| A patient's state in arrays that stay in the cache | 135 | 11 ms | 340 ms; 13 |
| And a fixed layout with random ends | 15 | 1.2 ms | 150 ms; 26 |
| And dummy rows | 5 | 0.4 ms | 51 ms; 57 |
| Dummy rows, and a kernel that forms no address from a row | 0 | None | None; 135 |

## A fixed layout with random ends: survives

The 120 ns is a step that one row in 512 takes, and every row pays for it. Let each scan read on for a fresh, uniform number of rows below 512, into memory that is really there. A row then
does not cause the step, but raises its chance by 1/512. For a step *h* far below the jitter *s*, the loss is that of a shift of *h*/512. Tiles are already rounded in this way. It fails
for cache lines today only because a block's last tile is packed, so that one more chunk moves every plane.

This costs no budget, stores no draw, and works for a segment that is still growing. It leaves the row's own 10 ns, which is several times what the cohort kernels take, and should be measured again on them.

## Dummy rows: survives, for sealed segments

Release each day's count of rows in a table and bucket once, with discrete Gaussian noise of scale σ. That is an ordinary job: a count by day and bucket, which costs each day *R*²/(2σ²) on its base, where *R* is `rows_per_day`. Pad the segment
to the sum of its days' noisy counts, plus a margin of 10σ√days. The margin is too small with a chance of 10⁻²³. In that case keep every row, and count the chance in δ.

The padded size is then public. Given that size, two neighbours differ in that some dummy rows are real. So a job pays only for what a row's *values* do to the time.

| | Budget | Sum of σ over tables | Rows of a bucket's day | Padding of a day | Of a quarter |
|---|---|---|---|---|---|
| 60 million visits, 5 buckets, 24 days a year | 0.5% | 42 | 11,000 | 3.8% | 0.4% |
| 5 billion rows, 40 buckets, 100 days a year, *R* = 2, 2 and 16 | 1% | 1,790 | 34,000 | 52% | 5.5% |

The best division gives each table a σ in proportion to *R*^(2/3). Three limits follow.

- **Don't pad each load.** The budget would be the same, as a patient-day has only *R* places. But the variances add, so 200 sources need 14 times the margin. Draw when a period is sealed, and let late rows wait in an unpadded segment, at the shift of the section above.
  Whether a period has such a segment must follow from the loads' ranges, and not from their rows. Sealing it again pays again, so the number of sealings needs a limit.
- **One margin hides no day's offset.** A job on part of a quarter must read a public window, from the noisy offset of its first day less the margin to that of its last day plus the margin. At the larger scale that doubles a week's scan.
- **A row of a day that did not pay may choose no address.** Mask it to a fixed slot first. Quarters sorted by patient read such rows all the time. Without dummy rows they must charge time on every day of the quarter.

## Public slots: does not survive

Hold the core until a time that follows from the plan and the noisy sizes. A scan that overruns shows its own time, under only the machine's noise of about 25 µs. To cost what a jitter of 12 ms costs,
overruns must be rarer than (25 µs / 12 ms)², or 4 in a million. An analyst can cause them at will, by loading the memory bus from other jobs. Adding a delay after an overrun does not help, since the fact of the overrun is itself
a sharp test of the time. Blurring the slot's end mends that only with the same jitter as before. Slots also need the noisy sizes, and then dummy rows do the same with no guess at the processor's speed.

## Other ideas

| Idea | Verdict |
|---|---|
| Sleep, or do other analysts' work, in place of spinning | Unsound. The other analyst may be the same person, and the work that they get done gives the scan's time exactly. |
| Scrub or merge in place of spinning | Sound only if nobody can see that work's progress, which the status shows. It is also far less work than the delays. |
| Run several jobs back to back on a core, with one delay and replies held to its end | Sound at today's prices, with a jitter of √Σ*s*², by Cauchy and Schwarz. Sixteen jobs spin a quarter as much, and each waits four times as long. Admission would have to share cores by estimates, as measured times would leak. Worth it only if cohorts still spin after the steps above. |
| Give a node the jitter for only the days that it scans | Sound, and halves a three-year job's delays over ten stripes. Buckets remove the stripes. |

## What the segment format needs

1. **Planes at a fixed stride,** in whole tiles, also in the last. A tile of zeros, in memory of its own, follows the last row. No plane's address within a tile depends on the number of rows.
2. **A plane that marks real rows.** Every measure is masked by it. Erasure clears the bit and the values, and leaves the size as it is.
3. **Each day's noisy count, and a noisy count of patients, in the manifest,** with the charge that paid for them. They are drawn once, so that every copy and every merge pads alike. File sizes, offsets and arrays of state follow from these alone.
4. **Patient numbers that do not depend on other patients.** Numbers in order of hash or arrival move everybody's addresses when one patient is added. Take a random free place among the padded number. Dummy rows take places too.
5. **No length that follows from values** on a scan's path: no compression, no varints, no run lengths that are walked, no minimum or maximum to skip by.
6. **State that fits the core's cache:** about 500,000 patients in a bucket at one or two bytes each. Otherwise a row's shift is 160 ns and not 5.
7. **In an unpadded segment, each day starts a tile,** or a job pays for time on all its days. Otherwise earlier days, which did not pay, decide how a later one is aligned.
