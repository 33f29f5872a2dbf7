# The only copy of a manifest was damaged, and the status stayed healthy

**Found by** a tester of the stored rows.

**How it showed.** Jobs went on from the manifest in memory. The next restart lost every day of the dataset.

**Cause.** A manifest in memory counted as present, and a lost file was left out of those to fetch. Nothing wrote it again.

**Fix.** A node keeps each manifest's bytes, and writes the file again from them. Until that succeeds the file counts as missing, so the node is not healthy.

**Test.** `TestTheOnlyCopyOfAManifestIsWrittenAgainFromMemory`.
