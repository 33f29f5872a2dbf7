# An overwritten file of rows went unseen for weeks

**Found by** the author of [the vault's checks](../checking-the-vault.md), and listed as a known issue. The status said healthy until the slow reading of the whole vault came to that file.

**Cause.** The listing every 30 s compared only names.

**Fix.** It now also gives each file's length, and its time or ETag. A file of rows is read at once if its length is wrong, or if either has changed since the last listing. Only that read decides, so a false alarm costs one read.

**Still open.** Decay that changes neither [can't be seen without a read](../checking-the-vault.md#why-the-status-cant-show-all-damage). A new leader of the catalog has only the lengths to go by, and none for manifests. Logs and packs of answers are still only read in turn.

**Cost.** A folder's listing makes one more call for each file. That was not timed.

**Test.** `TestAListingFindsAFileThatWasOverwrittenOrHasComeBack`. The known case now keeps each file's length and time.
