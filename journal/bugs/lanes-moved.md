# A job in lanes got too little jitter for the patients that one patient moves

**Found** by a reviewer's calculation: in 277 of 438 jobs of the cohort mix, the gates of all classes added up to over three times the dearest one's, and at worst to 7.6 times.

**The cause.** One more patient takes a lane, and moves at most one other patient into each lower tier. [The shift](../set-bits.md#the-shift) took that to be at most three lanes of the dearest slab, since heights fall by 1.5.
But a job on a short range leaves out a tall slab's early slots, so its tall tiers are all equally dear. The work after a fold is also the same in every tier.

**The fix.** The node that runs a job adds up the gates of one slab of each tier, with the marks that it must make there, and three times the finishing. It takes the jitter for a third of that.

1. A patient changes one lane in at most one slab of each tier of their own bucket, so that sum bounds the shift. With several buckets in one run, the greatest sum counts.
2. The sum follows from the circuits, from which marks are kept, and from which tiers the bucket has. That is its shape, which is paid for, and which the job's time shows anyway.
3. No price changes, since the price does not depend on the gates. The planner still refuses by the dearest class, so a job's jitter can now pass a second, by at most a third of its tiers.

Where the sum is less than three times the dearest slab, the jitter is shorter than before.

**The test** is `TestTheJitterCoversOneLaneOfEveryTier` in `internal/store/slabstore`.

**A second reading found point 1 false for [derived slabs](../derived-slabs.md),** where a patient's lane follows from earlier loads, so that neighbours drift apart. `seat` and `reseat` ran on 60,000 patients with and without one, in equal shapes, for three seeds.
After a whole build, 10 or 11 patients differed in their tier. After 12 derivations 22 to 28 did, and after 60, 148 to 171, whose lanes had 4 to 5 times the slots. Their effects have both signs, but no bound is argued. **This is not mended,** and `TestKnownOnePatientMovesManyLanesOfATierAfterManyLoads` in `internal/lanes/slab` shows it.
