# The console waited for ever on a silent node

**Found by** trials of 0.2.0: "Running…" or "healthy" stayed when the node hung or died, and a lost majority looked like an election. They also saw the budget chart
point at the next day, a reused answer priced in full, and unreadable charts.

**Cause.** Requests had no time limit.

**Fix.** All of that had been mended, as [the console's state](../console-state.md) tells, but for one gap, found by reading: the limit ended with the headers, so a reply that stopped
halfway still hung. It now bounds every silence.

**Test.** `TestPages`, and `TestOutages/outlasts-a-reply-that-stops-halfway`.
