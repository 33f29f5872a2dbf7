# Nodes that went back to their disks by themselves can need `--lose`

**Found by** a trial of the operator's tools. Three disks of six were late under load, two of them the catalog's. They were mounted, and the cluster turned healthy.
A removal was then refused, since the mount points might have the only copies of some answers. None was lost.

**Cause,** by reading. The mount points were offered answers while the catalog was frozen, and are listed the moment that it is back. A node has the cluster settle before it leaves only if its own copy of
the catalog lists its folder already. So two can leave listed folders with no settling between, and those are awaited.

**Still open,** and no fix was built. A node that listed no hidden folder would refuse answers for as long as it has to stay there, which can be for good.

**Test.** `test/known/cases/late-disks-back-need-lose.py`.
