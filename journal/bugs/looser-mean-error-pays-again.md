# A mean was charged again for a larger error

**Found by** a trial of answers and clients. It had been answered for the same or a smaller `min_group_size`.

**Cause.** The fingerprint held each noise's half-width, so only the very same noises matched.

**Fix.** [That of other kinds of noise](reuse-misses-better-answer.md) covers it.

**Test.** `TestABetterAnswerWithAnotherKindOfNoiseIsReused`.

**Cost.** None.
