# A group's move showed before a power cut could no longer undo it

**Seen:** `TestASecondFoundingStopsWhenItMeetsTheFirst` failed once on a starved machine: the group never answered again.

**Cause:** A group of one replica moves by growing to two voters and dropping the first. The new leader applies that removal, and only
then saves the commit index that covers it. In between, its status already left the old node out, and it would tell the old replica
to delete itself. After a power cut in that moment, which lasts one sync, the leader came back as one voter of two, and the other was gone.

**Fix:** Until that write is done, a leader keeps its earlier status, and no replica dismisses another. Both only delay something that
is repeated anyway, so neither can affect what commits. `TestAMoveShowsOnlyOnceItWouldOutlastAPowerCut` makes each sync take 200 ms,
and failed on the old code. No test covers the dismissal alone.
