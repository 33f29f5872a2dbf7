# A giant paid job was abandoned if its large node restarted once with less memory

**Found by** a tester of [the earlier fix](giant-job-is-charged-and-never-ends.md), as a lead.

**How it showed.** In the pipeline's test, a charged top ten of 14.8 million totals stated no size, as those of release 0.4.0 don't. While every node had 4 GiB, it ended as `abandoned`, with its charge kept and its seed gone. It was not run on real processes.

**Cause.** A steward was shown only the jobs that stated a size. So a node gave up any other by itself, on one reading of the nodes' memory.

**Fix.** No node gives a job up for lack of memory. One that declines it tells the home its size, so the status names it like any other, and only a steward can abandon it. That size is a new field of a message which 0.4.0 passes over, and is never stored.

**Cost.** Until a steward acts or a node has the memory again, the job waits and keeps an erasure from completing. While a node of 0.4.0 leads its shard, the status does not name it.

**Test.** `TestOnlyAStewardGivesUpAChargedGiantJobThatStatedNoSize` replaces the test that expected the job to be given up.
