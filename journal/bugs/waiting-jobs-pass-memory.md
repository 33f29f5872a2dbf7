# One user's waiting jobs could take a node past `memory_mib`

**Found by:** A trial of clients and answers, as a lead: 787,000 waiting jobs on 16 shards took a node of 4,096 MiB to 3,544.

**How it showed:** One node with `memory_mib: 1024` and 16 shards took every job of one user. With about 480,000 waiting it had used 1,077 MiB, and was still growing.

**Cause:** The limit was 250,000 jobs at each shard, whatever the node's memory and however many shards it held. A waiting job takes about 1 KB at its leader,
so 40 shards allowed some 10 GB. On three nodes each holds every shard and leads a third.

**Fix:** The shards divide 250,000 jobs for each 4 GiB of the leader's memory (`ledger.QueueLimit`), and the limit on bytes falls in proportion. The refusal is
still 429 `too_many_waiting`. It is decided on arrival and not in the log, so no format changes, and jobs that already wait stay.

**Test:** `TestTheShardsDivideWhatAnAnalystMayHaveWaiting` in `internal/ledger/leader`. The same load now stops at about 62,500 jobs and 716 MiB. On three such nodes with
40 shards the largest peak was 717 MiB.

**Cost:** A user whose jobs all wait at one of many shards is refused sooner: at 6,250 with 40 shards and nodes of 4 GiB. With one shard and 4 GiB or more nothing changes.

**Not shown:** That long requests need the smaller limit: 1.2 GB of them waiting left a node of 1,024 MiB at 759. [Many users together](full-queues-pass-memory.md) have a limit of their own.
A node with much less memory than its shards' leaders keeps what they accept.
