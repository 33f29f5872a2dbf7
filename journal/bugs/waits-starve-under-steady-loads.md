# A removal or a wait for health never ended under steady loads

**Found by** fault tests on a busy machine, which were then made to excuse it, and by a reader of those tests. `ration cluster remove` twice found no quiet moment in five minutes.

**Cause.** Both commands compared the nodes with the newest load, which kept moving. The status also named one problem for each node, so an excused one hid the others.

**Fix.** [They wait for a fixed version of the catalog](../health-under-loads.md). The status names each problem of a node that is ready.

**Cost.** A removal asks each bucket's keepers for its files once more. Rows that were loaded during a drain may then have only the copies that confirmed them, until maintenance adds the rest.

**Tests.** `TestARemovalAndAWaitForHealthEndUnderSteadyLoads`, `TestANodeBecomesWholeUpToALoadThoughLargeOnesKeepComing`, `TestRowsThatOnlyADrainingNodeTookAreNotOnActiveNodes`, `TestAWaitOverlooksOnlyLaterWork` and `TestOneProblemOfANodeHidesNoOther`.
