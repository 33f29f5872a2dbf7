# A token's reply time showed whether a patient had been seen

**Narrowed.** It was known that a trial's time can depend on stored rows, but not that one patient shows.

**Found by** measuring that.

**How it showed.** Another source had 2 million patients on one day. A token appended one row, in a range of 42 days. Its commits took a median of 520 ms if the patient was among those, and 514 if not, in eight tries each. Nothing was held, and no analyst was needed.
A range of one day showed no difference. Nor did one erased patient in a file of 500,000 rows, though that makes the bucket try the load twice.

**Cause.** A long load doesn't read a day if none of its patients has a row in that run. And the reply was rounded from the trial's end, so it showed the trial's time exactly.

**Fix.** The trial's time is rounded up to a quarter of a second first. Sixteen tries each then took a median of 758 ms in both cases. The old code, run just after on the same busy machine, took 543 and 524.

**Cost.** A token's small load takes 0.75 s, where it took 0.5.

**What is left.** A token can make its trial end near a step, with a large file or a queue of loads, and then needs many tries to see a few milliseconds.

| Option | Why not |
|---|---|
| Read every day in a token's load | A history's parts would each read all earlier ones. Moved keys, crowded days, merged IDs and erased patients each take further passes too. |
| Wait for the longest that a trial could take | That follows from the stored rows of all days, and is minutes for each night. |
| Reply before the trial | The token could no longer be told of a fault in its own file, and a load that a crash leaves undecided would need a new state. It is the one whole fix, and was not tried. |
| Hold each token's load before its trial, and have the node accept it | It needs no new entry, but by reading a hold also raises an alert, counts towards the five that stop a token, and stops that source's appends. A crash would leave it to a steward. Telling the two kinds apart is a new stored state again. |

**Tests.** `TestATokensReplyHidesAShortTrialAndItsDecision`, and `TestKnownATrialThatEndsAtAStepShowsItsTime` for what is left.
