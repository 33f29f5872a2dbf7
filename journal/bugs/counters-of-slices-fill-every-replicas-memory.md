# The counters of slices filled every replica's memory

**Found by** a tester of crashes. After 30,000 jobs with 64 codes each, a node of 640 MiB could not start.

**Cause.** Each run of 28 days bounded its own counters. Nothing bounded the sum over runs, datasets and analysts.

**Fix.** The leader weighs all of a shard's counters against its node's memory, and logs how full that is, so that every replica charges alike. At half, large slices go on the base, and at full all do.
A charge on the base is never less than one on a slice, and the audit knew of such charges already. The entry waits until every node runs 0.5.0.

| Option that lost | Why |
|---|---|
| A fixed bound | It would suit either small nodes or large ones. |
| Fold the oldest days | It would keep slices for new days, but an export has no way to state a fold that no load caused. |

**Cost and limits.** A full shard shares no budget among new slices until it gets more memory or days are loaded again. A replica that is far smaller than its leader, or a node with
many more than four shards, can pass its eighth. Counters that 0.4.0 has stored do not shrink.

**Test.** `TestTheCountersOfAllRunsAndAnalystsKeepToTheNodesMemory`. The tester's node now peaked at 330 MiB while it started.
