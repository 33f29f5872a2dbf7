# An erasure filled the vault, and the status did not say so

**Found by** [a trial of a lead](../leads-vault.md), with a vault that had room for half of its rows again.

**How it showed.** The erasure never completed, and the status said only that nodes were waiting for a merge. The manual promises that it names a vault with no room.

**Cause.** A vault counted as full only once a log could not be shipped. This one still took those small files, and a checkpoint's failure was only logged.

**Fix.** The catalog's leader notes whether its last try at each dataset's checkpoint failed in a write to the vault. The status names that as a problem.

**Cost.** A vault that refuses the merge of a small load now makes the cluster unhealthy too.

## The wait stays

A restore starts from the catalog's checkpoint, and needs all of its files. The next checkpoint is one entry for all buckets, and is committed only once the vault has all of its files. An erasure rewrites every segment, so that its work shows no patient. So just before that commit the vault must hold both sets.

Deleting old files sooner would lose confirmed rows if the site were lost meanwhile. A checkpoint for each bucket would need less room, but is a new format. Refusing the erasure would leave its patients in new answers, and S3 does not say how much room it has. None of these was tried.

**Tests.** `TestTheStatusNamesAVaultThatRefusesAMerge`, and `TestKnownAnErasureWaitsForRoomInTheVault` for the wait.
