# A node that had just restarted charged jobs on lost days

Found by a trial of the operator's tools. In a rolling restart, up to a third of the jobs on days that status had long called lost were charged, and could never be answered.

**Cause.** Only a node's memory said what is out of reach, and a new process heard of it with a keeper's next search.

**Fix.** Before it serves, a node asks the keepers of the blocks that it lacks which of them they can't find. `TestANodeThatStartsKnowsOfALostDayAtOnce` shows it.
Treating every block as out of reach until it is seen was set aside, since it would refuse sound jobs after every start.

**Cost.** A start takes up to a second longer if a keeper is silent. If the keepers start at the same moment, nobody knows until their first search.
