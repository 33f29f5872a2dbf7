# A waiting job counted a shared key twice

**Found by** the developer who had new jobs [refused for that](key-that-two-sources-share.md), and left this case.

**How it showed.** `COUNT(DISTINCT visit_id)` waited for budget while a second hospital first loaded. It then paid, and gave 400 for 200. So did a job that waited while its steward took `global: true` back.

**Cause.** Only a new job met `checkKeys`. Nothing had a waiting job planned again for a new sender, and its plan went by the `global` of the schema that it came under.

**Fix.** A waiting job meets the same function, with the newest schema, and is cancelled at no cost if that refuses it. A plan now names its global keys too, so that the check alone decides.
The check is asked for if a table's key has become shared since the job came: either its days have a newer version and a sender is new, or the key is no longer global.

| When to plan again | Why not |
|---|---|
| Whenever some table has a key and several senders | Each attempt on each waiting job of such a dataset would need the planner. |
| Whenever its days also have a newer version | A load that overtakes a check blocks that attempt, so [steady loads would starve such jobs](waits-starve-under-steady-loads.md). |

**Cost.** Jobs that wait while a sender first loads are planned once for each attempt. The catalog derives one more number from its log, and stores nothing new.
A job whose days the new sender has not touched still runs, and is right.

**Test.** `test/known/mended/waiting-job-counts-a-shared-key-twice.py` gave 400 in both cases without the fix.
