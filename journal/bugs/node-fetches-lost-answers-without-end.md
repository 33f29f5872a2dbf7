# A node fetched lost answers without end

**Found by** [a trial of a lead](../leads-vault.md), which deleted a running node's file with the only copies of some answers.

**How it showed.** A steward acknowledged the loss, and the status still said `node 1 is fetching 1 answers`. The cluster was not healthy until an operator deleted that node's index.

**Cause.** An unreadable copy stays in the index, since its fault may pass. Each round counted it as missing, whatever the other keepers had replied. The same mistake was in two more places. A peer counted such a copy as one that it had yet to fetch, and a node that no longer kept its stripe as one to hand over.

**Fix.** A copy that a node denies is not awaited from that node. One that every other keeper denies counts as neither held nor missing. It stays in the index, and each round still reads it and asks for it.

A tester of that fix found one more way. Once a quarter of a deleted file had been fetched again, each round tried to move the rest, and said that the node `cannot store answers`. A file that is gone is now passed over, as damaged records are: `TestAFileThatIsGoneIsNoFaultOnceMostOfItIsFetchedAgain`.

**Why no loss is hidden.** Nothing is deleted. The comparison with the ledger's list counts only intact copies, so it reports these answers, and refuses a removal, until a steward acknowledges their loss. A silent keeper has denied nothing. At first the fix did [hide later damage](acknowledged-loss-hides-later-damage.md).

Taking such copies out of the index would be simpler. But their file would then be deleted, though it may only have been unreadable for a moment.

A node notes at most 65,536 damaged copies, and with that list full it could not repair a later fault. Up to 0.6.0 it then went on counting them all, until an operator deleted its index.
It now does that itself, once every keeper has denied all of them, and every file is either readable or gone. A file that is put back is indexed at the next start. The node stores no answers while it reads its files again.
`TestANodeEndsItsFetchingAfterLosingVeryManyOnlyCopies` takes the place of the test that showed the wait.

**Cost.** A file that comes back is noticed within 5 seconds, where it took half of one.

**Tests.** `TestAnAcknowledgementEndsTheWaitForADamagedOnlyCopy`, `TestNoNodeWaitsForAnAnswerWhoseOnlyCopyIsGone`, `TestAnUnreadableAnswerIsMissingWhileAKeeperIsSilent`, and `TestKnownANodeFetchesWithoutEndAfterLosingVeryManyOnlyCopies` for the rest.
