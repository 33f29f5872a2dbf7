# One connection's timeout cancelled another's query on another node

**Found by** the trial of PostgreSQL's door. It was a known issue.

**How it showed.** Two connections waited for the same query. A timeout or Ctrl-C on one ended both, uncharged.

**Cause.** They share a job, and a node counted only its own connections before it cancelled that.

**Fix.** It first asks the other nodes whether one of theirs waits. It has left by then, so the last of several finds none, and cancels.

**Cost.** A cancellation takes a call to each node, and up to two seconds if one hangs. Such a node counts as having no connection,
so that a fault can't leave a cancelled query to be charged. The call waits for the last node's upgrade.

**Test.** `TestOneConnectionsTimeoutLeavesAnothersQuery`.
