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
| A small fold, over 28 days | 20 | 20; 26 | 3 | 36 | 36 |

On a Zen 5 at a load average of over 700, the fold took about 82 µs of 79 over 364 days, as a sum of medians by day.

So a cold day takes 0.7 to 1.1 µs with two rows, and about 2 µs with sixteen.

## The price

In a program with a window, each pass now pays 500 ns for each day, and each shelved row 120 ns, before the margin of a half. It is charged once however many windows there are.
The price is then at least 1.3 times the worst run, and 1.65 times the mean. A higher price can only lengthen a delay or refuse a query, so no proof changes.

- Under (10, 10⁻⁷) the median delay of `readmission` rises from 120 to 216 ms, and its longest from 216 to 690. I did not measure the cohort mix's rate again.
- `last-value` is unchanged, since a patient's first row needs no window.
- A window over ten years of 16 rows a day is still accepted under that cap, but is near the limit of one second of jitter.

## What is left

**The cause is not the window's own.** A small fold pays 0.8 µs a day over one year, 0.48 over three and 0.31 over ten. So I expect it to take up to three times its price, though I timed no range over a year in this way.
It takes another job that empties the shared cache before every one of the patient's days. A core changes hands at most about every 250 µs, so the pass must be slow, but an analyst can make it so.

| Option | Result |
|---|---|
| 160 ns for each row of a window | It left a window of two rows a day no margin, and charged two windows twice. |
| 500 ns for each pass and day, in every program | The median delays of the mix's eight programs grew 1.3 to 5.8 times: `criteria` from 116 to 671 ms, and `then` from 167 to 498. That is too large a change of prices and refusals to check just before a release. |
| Rows of a made-up patient in every chunk, so that a real one's misses overlap with theirs | Not tried. It is what [marks](scans-at-scale.md) do, and might keep today's prices. |
