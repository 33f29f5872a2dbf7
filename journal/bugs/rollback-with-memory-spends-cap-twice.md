# A machine that was restored with its memory sold a cap again

**Found by** a tester of the core. With no vault and the peer that knew better down, a day with a cap of 1 released answers for 2.

**Cause.** The node trusted the mark in the machine's memory, which the snapshot had brought back.

**Fix.** A machine that has [lost time](../lost-time.md) against a peer, or whose mark is a copied file, counts as booted. That note has the cost, and the restores that still pass.

**Test.** `TestAMachineThatIsRestoredWithItsMemoryWaitsForThePeerThatKnows`. The older tests of what follows an unnoticed rollback now act as a hypervisor that sets the clock forward.
