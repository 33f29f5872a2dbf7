# A rollback undid loads whose files remained

**Found by** a review of the limits of a cluster with no vault.

**How it showed.** One of three nodes was restored from a snapshot, and formed a majority with one that had been down. Once they had changed the catalog, the loads since the snapshot were gone, though the third node had their files.

**Cause.** Lost loads were repeated only if the older files were gone, since repeating them one by one put whole files and paid jobs at risk.

**Fix.** [The newer files are copied first, and the catalog then takes all steps at once](../regaining-loads.md#when-the-older-files-are-whole-too).

**Cost.** A new kind of proposal. The node replays the catalog once for each try.

**Tests.** `TestALostLoadIsRegainedThoughTheOlderFilesAreWhole` loses three loads, of which one replaces an older day, and counts without the node that had them.
`TestAPathBesideWholeFilesKeepsTheOldestCheckpointOrIsNotTaken` shows the rule for checkpoints.
In three runs by hand, three analysts counted without a pause while two replacements, a new day and an erasure were regained. Each of about 2,400 answers had all of those changes or none, and no job was stranded.
No test holds a paid job up through the regaining.
