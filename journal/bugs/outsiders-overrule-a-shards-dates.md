# Machines outside a shard vouched for its restored replica

**Found by** a tester of [lost time](../lost-time.md), and the second half by a tester of the operator's tools.

**How it showed.** With no vault, one replica of a shard was put back together with two machines that had none. It met a peer that had booted, and they sold a cap twice.
And once a node had been removed, replacing a dead one by a machine whose date was 3 seconds fast made both survivors count as booted, which stopped the cluster.

**Cause.** A peer's date was overruled by most of the machines that the node had ever met. Those need not be in its groups, or in the cluster.

**Fix.** It takes most voters of each group of which the node has a replica, itself among them. If only a minority of some group was put back, that majority has a sound machine, whose clock shows the loss.
A replica that has no state yet counts its group's placement. While the replicas are stopped, nothing overrules a date.

**Cost.** A node that meets a fast date while one of its groups has no majority counts as booted in all of them.

**Test.** `TestAPeerThatHasBootedShowsLostTimeByItsDateUnlessMostOfEachGroupDenyIt`. Both testers' scripts now say right.
