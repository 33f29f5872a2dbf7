# The list of jobs can leave out a paid one (open)

**Found by** a trial of the core. A job ran while its analyst's index was away. The index came back while the job's home was away, and `ration jobs` said "You have no jobs." With the home up, the gap lasted 0.02 s.

**Cause.** `List` takes the index's page as whole. A job that went ahead without its index reaches it only from its home.

**Tried, and taken out.** The index's leader refused the list until every other shard had told it that it lacks none of their jobs. It asked with an empty round, whose reply
names the indexes that are behind, at the start of its term, after a pause and when a shard came back. That took about 30 lines and no new message.

| Six nodes, two shards | As it is | With the rule |
|---|---|---|
| The index returns while the job's home is away | An empty list | 503, and the job is listed once its home is back |
| The other shard is away, and has none of her jobs | The whole list | The whole list |
| The same, and the index's leader is killed | The whole list | 503 after 10 s, and again once the killed node was back |

So one election at the index ended listing for the rest of another shard's outage, when the list is most wanted: it is what shows that shard's jobs as `unavailable`.
`TestAClaimWithoutAJobYieldsToTheJobThatTheIndexMissed`, which lists while a home is away, failed for the same reason. Logging what the leader was told would not help, since the index may have been away since.

The rule also left the bug open. In the leader's scripted cluster, two shards were parted while both kept their leaders. The home charged a job, and the index, which had been told that it was whole, gave an empty list.

**Why no such rule can work.** A job may depend on no shard but its own, so a home that is cut off from the index goes on charging. To the index, that home looks the same as one that is down and charges nothing.
Any rule that lists during the second lists wrongly during the first.

**Narrowed.** Before its first page, the list asks every shard. If one is silent for a second, the reply has `incomplete`, which the command and the console show in place of "no jobs", and Python logs.
Programs that ignore the field work as before. `TestAListThatMayLackJobsSaysSo` shows it. It costs a lookup at every shard, and up to a second while one is away.

Each shard now also says whether it has jobs that the index has yet to take. So a list without `incomplete` has every job that was logged before it was asked for.
If every shard answers, the list waits up to a second for the index to take them: `TestAListWaitsForItsIndexToCatchUp`.

**Still open.** The job is still missing from a list that has `incomplete`, and no protocol can show it. Let the home's nodes be cut off from all others. In one run they charge a job, as promise 5 requires, and in another none is sent.
A node on the other side receives the same in both, so it gives the same list, and cannot name the job. It can only say that it may lack some, or give no list until the cut ends. The second tells the analyst less.

That holds however long the *list* may wait. The only wait that helps is the *job's*, until its index has logged it. Every shard is some analysts' index, so one shard's outage would then stop those analysts on all days, which promise 5 forbids.
A surviving minority of the home might know of the job. Nothing asks it, and in the runs above there is none.

**Test.** `test/known/cases/job-list-omits-paid-job.py`, which is expected to fail.
