# A lost load that cut the buckets was only reported

**Found by** the author of [regaining beside whole files](../regaining-loads.md#when-the-older-files-are-whole-too), as its limit.

**How it showed.** With no vault, a rollback lost a load of new days, after which the dataset had grown into more buckets. A node had all of its files, and a steward still had to load it again.

**Cause.** Such a regaining kept the oldest checkpoint for paid jobs, and two checkpoints must have the same buckets.

**Fix.** The oldest checkpoint goes if the lost loads change no day that a job could have read. A path that also changes earlier days is still only reported.

**Tests.** `TestALostLoadIsRegainedThoughItsBucketsWereCut`, and `TestKnownAPathThatCutsBucketsAndChangesAnEarlierDayIsNotTaken` for what is open.
