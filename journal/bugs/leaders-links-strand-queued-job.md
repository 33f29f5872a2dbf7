# A queued job stayed queued while only its home's leader was cut off from its day

**Found by** a trial of the core, after [the wait for an absent day](job-waits-for-absent-day.md) came in.

**How it showed.** Seven nodes, with only the links between the shard's leader and a day's three holders cut. A job sent through that leader was queued with `data_unavailable`, and still waited after 45 seconds, though three other nodes could scan the day.

**Cause.** A home judged whether a waiting job's data is in reach by its own node's links alone. That was already so for a job that waited for budget. A new job used to get 503 and go on to another node, whose word the home takes.

**Fix.** When a block's holders are all down for a node, its search also has the other nodes ask those holders. A home charges if one of them finds a copy, and the job passes from node to node as any charged job does.

**Tests.** `TestANodeWhoseOwnLinkIsCutKnowsThatOthersCanScan` and `TestAQueuedJobRunsThoughItsHomesLeaderCannotReachItsData`. On the cluster above the job is now answered in 3 seconds.

**Cost.** One more kind of request between nodes, and one more call to each node in a search while a whole stripe is down.

**Limit,** by reading. Each day is judged by itself. If links are so cut that every day is in some node's reach and no node reaches them all, a wide job is charged, and its answer waits until one does.

**Not taken.** Asking another node whether it doubts the block: one that has not looked yet has no doubt, and the job would be charged for a lost day. Asking in the ledger would take a call for each waiting job, and not for each search.
