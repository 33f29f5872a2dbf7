# Release 0.2.0 opened a folder that this one had written

**Found by** a trial of the operator's tools. After one step of an upgrade and back, it forgot a cancelled job, or panicked at every start.

**Cause.** A checkpoint has the format of the last entry, though this release writes the state in its own way.

**Fix.** The catalog, which is opened first, gets an empty `entries.3`. Release 0.2.0 stops at that number and changes nothing.

**Test.** `TestAnOpenedFolderStopsEarlierReleases`. There is no way back once a node has started, as the changelog says.
