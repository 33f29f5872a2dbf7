# Removing nodes took the last copies of answers

**Found by** a trial of 0.2.0. Every node was replaced, and the old ones were cut off while they handed over. Each `cluster remove` succeeded,
status was healthy, and 39% to 59% of 10,000 answers were gone.

**Cause.** A silent node was taken to have nothing left.

**Fix.** It was mended earlier in this release, by [counting the failures since the answers last settled](../last-copies.md). A loss that a read finds is
reported until a steward acknowledges it. A later trial found that this [covered later losses too](second-loss-of-answers-unreported.md).

**Test.** `TestSilentNodesAreNotRemovedWithTheLastCopiesOfAnAnswer`, `TestALostAnswerIsReportedUntilAStewardAcknowledgesIt` and
`TestNoMixOfReplacementsCutsAndLostDisksLosesAnAnswer`. Removing several dead nodes can now need `--lose`.
