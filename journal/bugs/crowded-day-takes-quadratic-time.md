# Correcting very crowded days took time in the square of their rows

**Found by** a tester of loads. Reloading 110,000 rows, at 1,100 for each patient's day, took 7.4 s where 0.4.0 took 0.3.

**Cause.** Each changed row was compared with each new row of its patient and day: to find its key, even in a table with none, and to see whether it is [a stranger's](senders-share-ids.md).

**Fix.** Keys are found by a binary search, which gives the same pairs, so every copy keeps the same rows as before. The evidence of strangers compares at most 64 stored rows of a patient's day, at even steps, and each stands for those up to the next.

These are seconds of processor time, for the command and one bucket in one process, in one run on a shared machine:

| Rows of a patient's day | What changes | Before | After |
|---|---|---|---|
| 110 | Most values, with no key | 1.3 | 0.5 |
| 1,100 | Most values, with no key | 9.4 | 0.6 |
| 1,100 | Most values, with a key | 2.9 | 0.6 |
| 1,100 | Those and the keys | 11.0 | 0.6 |
| 1,100 | Nothing | 0.3 | 0.3 |

**Cost.** That evidence is an estimate where over 64 of a patient's rows of a day change. Spans with no key are still compared in pairs, since members have few in a year.

**Tests.** `TestCorrectingACrowdedDayComparesFewPairs` and `TestPairingByKeyAgreesWithComparingAllPairs`.
