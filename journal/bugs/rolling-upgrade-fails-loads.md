# Loads failed while one node still ran release 0.2

Found by a trial of the fixes to loading. Most loads stopped with `unknown_load`, although the upgraded majority was well.

**Cause.** The two releases refuse each other's tickets for good, and the client spreads a load's steps over the nodes.

**Fix.** An earlier release's ticket, or that refusal, counts only once every node has been asked. `TestALoadPassesOverANodeOfAnEarlierRelease` shows it.

**Cost.** An upload may be sent once for each old node. Behind one URL of a balancer the client has no other node to ask, so upgrade all nodes together there.
