# During a replacement, one more dead node left paid jobs unanswered

**Found by** a tester of the operator's tools. On three nodes, node 3 was being replaced, and node 2 died before the new machine ran. Nodes 1 and 3 charged each job, which then stayed `finishing`.

**Cause.** A draining node refused answers for good once it had seen enough active nodes up, so that none could arrive after it was found empty. But it still voted. That began to matter when answers had to be stored before they leave.

**Fix.** Where a write needs two or more copies, a draining node always takes one.

**Why that is safe.** An answer may now arrive between a node's examination and its removal. It then has a copy on a second node. Removals conflict in the catalog, so that node is examined only afterwards, and the answer must then be on a third. With one replica the old rule stays.

**Cost.** Such an answer has one copy fewer until its keepers next compare theirs.

**Tests.** `TestADrainingNodeStandsInForAKeeperThatDiesBeforeItsReplacementRuns`. `TestDrainingNodesTakeAnswersUntilTheirReplacementsHaveRun` expected the refusal, which `TestADrainedNodeNeverTakesAnAnswersOnlyCopy` now does for one replica.
