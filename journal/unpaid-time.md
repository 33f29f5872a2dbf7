# Time that is still not paid for

The manual listed four such cases under its limits, and the README none. They are now [known issues](../README.md#leaks-about-patients). This page says what was weighed.

## A scan that is repeated

This has since been [mended](repeated-scans.md), by the first way below. The first scan's jitter changed, and no price.

A node that loses a holder's reply asks another holder, and a home whose worker dies gives the job to another node. Each scan draws its own delay, so *j* scans lose *j* times the price of time, which is usually 1% of the charge.
While answers cannot be stored, each retry scans again, so an analyst then chooses *j*.

| A way | Why it was not built |
|---|---|
| The *i*th repeat gets 8*i* times the jitter | All repeats together then lose 2.6% of the price, and the first scan has left nothing. So every job's price changes. It also needs a count of tries that no crash loses, which is one more commit before each repeat, and a cohort's second try could take half a minute. |
| Every try draws the same delay, from the job's seed | Two tries then give the exact difference of their rows' times, as when one of them reads a running total or runs on a busy core. |
| Never repeat a scan | A paid job would have no answer after one fault. |

## The arrays of a table of patients

The first job on a node to read such a column makes it into an array, at a few nanoseconds for each patient who has a row. That work pauses like rows, and the job's delay follows it. With 5 ns and a jitter of 64 µs, one such job loses ρ = 3 × 10⁻⁹.
A patient with no kept day in the job's range has no day that could pay for it. The reserve cannot either, since each load of the table and each restart allows one more such job.
[A tick](waiting-for-a-tick.md) would hide it. The arrays would have to be made outside the scan's turn, and shown only at the tick. That has since been [built](waiting-for-cold-work.md).

## Prices that are too low

A machine with six times as many threads as cores stretched a patient's time by up to twice its price, and day blocks pay up to three times too little for some rows. A higher price would cover what was measured, but no price bounds a machine that is busier still.
Day blocks end with their migration, which every dataset begins by itself.
