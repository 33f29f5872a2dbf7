# A stalled listing stopped the vault's checks for many minutes

**Found by** a tester of the operator's tools. Release 0.6.0 has it too.

**How it showed.** The store fell silent for 40 seconds while the catalog's leader listed its rows. The status was healthy at once. But a file that the vault then lost was still missing after 180 seconds, and an erasure was not complete after 90.

**Cause.** The stall counted as listing time. Both chores that list rest for three times that, and the watch waits twenty times that: 13 minutes here.

**Fix.** `UntilSilent` already hears of each name. It now adds up the gaps between names, and counts at most a second of each. So a stall adds at most 20 seconds to the watch's wait, which is less than its usual interval. The file is back after 29 seconds, as in the control.

| Not chosen | Why |
|---|---|
| A fixed cap on each rest | A listing that rightly takes minutes would [swamp the store](../swamping-the-vault.md) again. |
| A cap by the number of names | In a large vault, a stall would still be multiplied. |
| Leaving out failed listings | This one succeeded. |

**Cost.** A store that takes over a second for each page is listed more often than before. At two seconds a page, a leader may list for 40% of the time in place of 25%. That is calculated, not measured.

**The same mistake elsewhere.** Every other rest that is a multiple of a measured time has a cap: `stall.Rest`, the planner's passes, the surveys of segments, a store's catch-up, and the retries of a contended cell. Two waits have none, but end when their cause does. Steady loads can put a merge off for as long as the last one took, once. A large erasure waits for its slower keepers up to four times as long as the first took.

**Test.** `TestAListingsTimeLeavesOutItsStalls`.
