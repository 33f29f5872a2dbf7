# A frequent feed kept a backfill from ever finishing

Found by a trial of the clients. Under `days_per_year` any commit spoils every load in progress, so a backfill beside a faster feed retried in silence for hours, and left blocks at each try.

**A first fix fell short.** A spoilt try now ends at its next step, and [its blocks go at once](colliding-appends-fill-the-disks.md). The load stops when 100 others have finished first, and says to pause
them. `TestALoadThatKeepsLosingSaysToPauseTheOthers` shows it.

**Fix.** A load that has lost three times, over 5 seconds, asks for a turn each second until it ends. Nodes remember that for 5 seconds, and their tickets tell other loaders to wait.
Nothing rests on it: every commit is checked as before. `TestALoadThatKeepsLosingGetsATurn` and `TestALoadWaitsWhileAnotherIsOverdue` show it.

| Set aside | Why |
|---|---|
| Check again only the patients of the loads that came meanwhile | The guarantee rests on that check, and one shared patient at the limit still spoils the backfill. |
| A lock in the catalog | Each renewal would be an entry that every node keeps and every auditor reads. |

**Cost.** The feed waits for the backfill, and up to 5 seconds more. A program that takes the steps of a load itself, and ignores `wait`, can still starve one.
