# A frequent feed kept a backfill from ever finishing

Found by the tester of the clients. Under `days_per_year` any commit spoils every load in progress, so a backfill beside a faster feed retried in silence for hours, and left blocks at each try.

**Fix, in part.** A spoilt try now ends at its next step, and [its blocks go at once](bug-colliding-appends-fill-the-disks.md). The load stops when 100 others have finished first, and says to pause
them. `TestALoadThatKeepsLosingSaysToPauseTheOthers` shows it.

The backfill still can't finish beside such a feed. That would take checking the limit again for only the patients of the loads that came meanwhile, and a commit that can be repeated
after a conflict. It was not built, since the guarantee rests on that check.
