# A refusal showed which values others had asked about

**Found by** a review of the limits. Under the reuse `own`, which is there to hide analysts' interests, two free refusals named different room for two ages.

**Cause.** Only quotes ignored the counters. [Any sharing of budget between slices shows them.](../limits-review.md#a-refusal-shows-a-full-slice)

**Fix.** Once every node runs 0.5.0, a shard charges such a dataset's jobs on the base.

**Cost.** Those datasets lose all that [slices](../slices.md) gain, and a job that waits at the upgrade may no longer fit. That was not measured again. The default, `anyone`, is unchanged.

**Test.** `TestWhereReuseIsPrivateNoOutcomeShowsWhichValueWasAskedAbout`.
