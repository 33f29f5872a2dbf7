# London's summer midnights made stays a day short

Found by a trial of answers and loading. With `zone: UTC`, 100 of 580 stays of five days were stored as four, with exit 0, and `--midnight date` was refused for the same file.

**Cause.** Only midnights that fall on another day in the schema's zone were counted, so those of winter passed for real times.

**Fix.** Every midnight counts when a column is judged, provided that one of them moves. `TestMidnightsThatStayOnTheirDateAreNoRealTimes` shows it, and so does the trial's script on a cluster.

**Cost.** Such a file now needs `--midnight`. A file whose midnights all move, or all stay, is read as before.
