# Many analysts' full queues took a leader past its memory

**Found by** a trial of the core. With `memory_mib: 256`, fifteen analysts' full queues took the leader to 331 MiB, and nothing refused the next.

**Cause.** Waiting jobs were limited for each analyst only.

**Fix.** A node's leaders together have room for one waiting job in each 4 KiB of its memory. As with admission's other limits, nobody may hold more than they leave free. Everybody can still queue 100 jobs at each shard, so others' floods shut nobody out.

**Test.** `TestAllAnalystsQueuesTogetherFitTheNodesMemory`.

**Cost.** From the fourth analyst with a full queue on, 429 comes sooner. It is decided on arrival, so no format changes.

**Still so.** Those 100 jobs each are bounded only by the number of analysts and shards, and a node that takes over other shards keeps what their leaders accepted.
