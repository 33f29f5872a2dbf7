# A wait for health ended while a node lacked most of its rows

**Found by** a tester of [the waits under load](../health-under-loads.md). A node refilled an empty disk, and the vault failed for a moment just as it was asked for the manifests.

**Cause.** A round that can't read a manifest wants only that manifest. If that arrived later in the round, nothing seemed to be missing. In 0.4.0 that lasted until the next round. With the new waits, the node counted as whole from then on.

**Fix.** Such a round counts a missing file, and shows nothing to be whole, unless the manifest is lost.

The same tester read that a removal counted copies of new rows without checking or syncing them. It now does both.

**Tests.** `TestARoundThatCouldNotReadAManifestShowsNothingWhole` and `TestADamagedCopyOfNewRowsDoesNotCountForARemoval`.
