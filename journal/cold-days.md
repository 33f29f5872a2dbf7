# Days that meet cold caches

## The problem

`bench/patienttime` found that a window over 28 days took 79 ± 8 µs for the worst patient, where 67 were paid for. That was within the test's error, and so it had been left.

## The cause

I first guessed at the window's sort. Timing the reading of the rows apart from all later work showed otherwise. The sort and the window take about 110 ns a row, which is paid for.
The rest comes while the rows are read. The benchmark floods the caches before each day of a short range, and only this patient passes the filter. So each of their days fetches its shelf and its page from memory again, and probably its code.
The price had that cost once for a patient, and not for each day. Ten years had hidden it, because they got only 30 floods.

    go run ./bench/patienttime -days 364 -floods 100 -only 'window|small'

These are microseconds on an idle Zen 3, by run. Each has a standard error of 6 to 45. A time limit cut some runs short.

| Case | Kept days | It took | Of that, after the reading | It paid | It now pays |
|---|---|---|---|---|---|
| A window with 16 rows a day, over 28 days | 20 | 63; 66; 88; 89; 70; 107 | 26 to 48 | 67 | 139 |
| Over 364 days | 99 | 371; 354; 352; 396; 465; 410 | 158 to 207 | 290 | 649 |
| A window with 2 rows a day, over 28 days | 20 | 17; 20; 7; 29; 19; 3 | Up to 15 | 45 | 50 |
| Over 364 days | 99 | 64; 102; 108; 69 | 12 to 22 | 100 | 163 |
| A small fold, over 28 days | 20 | 20; 26 | 3 | 36 | 39 |

On a Zen 5 at a load average of over 700, the fold took about 82 µs of 79 over 364 days, as a sum of medians by day. A pass that only sets flags took about 0.2 µs a day there.

So a cold day takes 0.7 to 1.1 µs with two rows, and about 2 µs with sixteen.

## Can a running node be that cold?

A core can change hands about every 250 µs, and a job of 2 ms can stream more than the shared cache holds. An ordinary pass over three years of a bucket should have far fewer quanta than a patient has days.
But a long filter slows a pass for almost no price, and a bucket's rows are not known when a job is priced. So I found no bound below "every day of every pass". I did not stage this on a node.

## The price

Only the work on a day's chunk can meet cold caches once for each day. The later steps have all of a patient's rows together, and pay for that once, as before. So each pass pays these for each day, before the margin of a half:

| For | Nanoseconds |
|---|---|
| Each reading that shelves rows | 500, and 120 for each row |
| Each fold | What its loops and tables paid for a first row: 40 for each vector, and 500 for each line of totals or read of a table |
| A pass that has neither, since nothing waits for the write of a flag | 120 |

The windows then pay at least 1.3 times their worst run. A small fold pays 1.1 µs a day over ten years, and not 0.31, which is about what it took on the overloaded machine. The price of a fold's tables is by analogy, and was not measured.
A higher price can only lengthen a delay or refuse a query, so no proof changes. Short ranges hardly pay more, because a first row's price had covered them.

| Delay under (10, 10⁻⁷), ms | Median, before; after | Longest |
|---|---|---|
| `include-exclude` | 126; 274 | 179; 823 |
| `criteria` | 116; 227 | 184; 460 |
| `then` | 167; 878 | 385; 2,809 |
| `readmission` | 120; 423 | 216; 1,347 |
| `new-use` | 153; 486 | 217; 1,348 |
| `bands-of-use` | 59; 98 | The same |
| `last-value` | 148; 491 | 151; 493 |
| `adherence` | 129; 193 | The same |

**This is dear.** A test had held the mix's delays under a second, and now holds them under three. No job of the mix is refused, but heavy programs over ten years of 16 rows a day are near or past the limit of one second of jitter.
So is one of the tests' questions, which compares every visit of three years with every prescription. It now reads fewer of those.

| Other options | Result |
|---|---|
| 160 ns for each row of a window | It left a window of two rows a day no margin, and charged two windows twice. |
| Cold days only for programs with a window (d2dd1d4a) | The cause is not the window's own, so a fold over ten years paid a third of its time. |
| 500 ns for every pass | `criteria` waited 671 ms, though its writes take far less. |
| Rows of a made-up patient in every chunk, so that a real one's misses overlap with theirs | Not tried. It is what [marks](scans-at-scale.md) do, and might bring the old prices back. |
| Lengthening the delay only by how often the core really changed hands | Not tried. That number follows the rows' time, so the proof would need a delay whose scale depends on them. |

## What it costs in jobs

The cohort mix ran on four cores of a Zen 3, by [the manual's commands](../docs/performance.md#the-cohort-mix). The builds 2dad7210 and 3414a5b9 took turns. A † marks a run whose host kept the cores waiting.

| | Before | After |
|---|---|---|
| Jobs a second under a real cap | 30†; 34; 33 | 13†; 14†; 14 |
| A core's time for each, ms | 94†; 87; 89 | 201†; 180†; 208 |
| Jobs a second under a huge cap | 153†; 245; 248 | 217†; 214†; 223 |
| A core's time for each, ms | 19.5†; 13.7; 13.2 | 15.2†; 15.5†; 15.1 |

The later build also [paces its scans](steps-that-cannot-pause.md). Which of the two changes costs the tenth under a huge cap was not measured.
In another sitting, the standard mix gave 6,875; 6,576; 5,828 jobs a second before, and 5,575; 6,774; 3,286† after.

[200 machines](200-machines.md#the-releases-run) served about 25 cohort jobs a second under a real cap, at the old price. In the same proportion they would now serve 10.

## A second reading

**What the price refuses.** I asked real nodes of 2dad7210 and 9424eb99 for quotes under (10, 10⁻⁷), with 100 days a year. These many queries got `query_too_slow`, before and after:

| Queries | 1 year | 3 years | 5 years | 10 years |
|---|---|---|---|---|
| The manual's 15 analyses | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| 30 sample questions | 0; 0 | 1; 2 | 2; 2 | 2; 2 |
| 35 measures | 0; 0 | 1; 1 | 1; 1 | 0; 0, as that one is too complex |
| 76 spellings, as they were written | 0; 0 | 0; 1 | 1; 2 | 4; 7 |

Two of those at ten years are unions with no join, so the manual no longer blames joins alone. A test keeps its analyses from being refused.

**The three tests that were loosened.** Only three shapes need over a second, so the others are held to it again. A window must again pay a fifth more than it took, which it does.
The narrower spelling still checks the same meaning, but the table shows the loss that it hid.

**The argument** holds for passes: each has one range of days, and pays for each of its shelves and folds. It is weaker for the later steps. They pause too, so a patient whose rows take many quanta can meet cold caches
after each. Only the margin pays for that, and it has not been measured.
