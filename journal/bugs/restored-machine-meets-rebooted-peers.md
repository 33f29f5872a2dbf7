# A restored machine voted beside peers that had booted

**Found by** a tester of the fix for [lost time](../lost-time.md), who sold a cap twice on five replicas with no vault.

**Cause.** The snapshot knew only the peers' earlier boots, so it had no clock to compare. The argument wrongly took those peers to be waiting themselves.

**Fix.** A new boot is compared by its date, and the clocks of most known machines overrule that. At first any one did, so two machines that were put back together vouched for each other. That note has the cost and the limit.

**Test.** `TestAPeerThatHasBootedShowsLostTimeByItsDateUnlessAKnownPeerDeniesIt`.
