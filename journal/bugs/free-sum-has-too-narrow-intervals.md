# A free sum's intervals were too narrow

**Found by** a tester of answers.

**How it showed.** From a shared table with a sigma of 1, the 95% intervals of `SUM(CASE WHEN sex = 'F' THEN 100 END)` held the truth 88% of the time.

**Cause.** A blend took its noise to be a Gaussian on all whole numbers. Here it is a multiple of 100, so ± 196 covered only three of its values.

**Fix.** A blend knows the steps of each statistic's noise. Where they are above 1, its margin reaches half of the largest further. For a total that is shown as it is, with equal steps, the margin is rounded down to a step.
Whether the answer is accurate enough to be free goes by that margin. Retries keep their bytes, since a free answer is in its job's record and is never reused.

**Test.** `TestIntervalsCoverANoiseThatMovesInLargeSteps`. The script's intervals now hold 98.9%.
