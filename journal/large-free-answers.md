# Storing large free answers

## The problem

A free answer is an excerpt of a paid one, or is worked out from shared tables. Its job's record keeps it, and a record takes 256 kB. Release 0.5.0 had two ways round that, and both cost more than they saved.

- A larger excerpt was kept as a *recipe*, and worked out again for every read. So each read planned two jobs under their samplers, for good, and any change to `Plan.Excerpt` needed another sampler.
- A larger answer from shared tables was not given, and its job paid. Demand could not tell that in advance, so it bought shared tables that made no job free.

## The design

The node puts such an answer in the vault and in the answer store, and only then sends its job to the home. The record has the answer's key in place of its bytes. From there on it is a stored answer like any other: the shard's list has it, so the checks, the repair, the scrub, the drill and the refill after a restore cover it, with no code of their own.

The key follows from the content. Its time is that of the newest charge that the answer rests on, and its stripe is the first byte of its hash. In the vault it is a pack of its own, whose name therefore follows from the content too.

## Why it is safe

**It is durable before anything names it.** A paid answer may be logged without the vault, since its seed is kept until the vault has it. This one has no seed, so the order is strict: the vault, a majority of the keepers, the log, the reply. If a step fails, the job gets 503, or goes on waiting, and nothing is logged. It never pays for that reason. So any state of the log that a restore can reach names only answers that the vault took earlier.

**A vault that is attached meanwhile.** A node may store the answer before it has heard of a vault. The entry says whether the vault has the answer, and a shard that has logged a vault refuses it as stale if not. The node then refreshes its catalog, and stores it again. If the entry comes before the shard has logged the vault, then the answer was on the nodes before that too, and the backfill starts only after every shard has. A rebuilt vault is the same as for paid answers: a pack that is written after the loss stays, the backfill copies what the nodes had, and the scrub finds one that fell between.

**A retry has the same bytes.** The first entry for an ID wins, as before, and every reply is read back by the key in the committed record. That includes the first one. Two tries that worked out different bytes, from different purchases, store two answers, and only the winner's can leave. `Get` checks the whole hash.

**A retry needs no vault.** An answer from shared tables is worked out before the home is asked. So before a node stores one, it asks the home whether the job has ended, and if so stores nothing.

**Orphans.** A job that loses its race with a load, a change of settings, a revocation or another request for its ID leaves an answer that no record names.

- No request can read it, since reads go by records. It holds only what was released already, so it needs no erasure.
- The checks go from the ledger's list to the nodes, and allow for copies that the ledger was never told of. Paid answers leave those too, when two nodes finish one job.
- It is never deleted. Deleting would need a proof that no entry which names it can still commit, in any epoch, and the next try of the same job usually names the very same key.
- Its bytes count against its analyst's daily storage before the job is sent, whatever becomes of the job. So nobody can store more through orphans than through jobs. A waiting job is tried by the cluster, and not by its analyst, and it leaves another orphan only if its answer has changed.

**Many jobs, one key.** The shard's list already counts a key once, however many records name it. A dashboard that a thousand jobs refresh is stored once. Each job is still counted in full against its analyst, so the allowance tells nothing of what others have asked. A node skips the write of a copy that it has, and that is quicker. So unless reuse is `anyone`, the analyst's number is added to the key's time, and no two analysts share a key. A job of another ID also puts back such an answer if all its copies were lost.

**Privacy** is unchanged. The bytes are those that a record would have had, and the store and the vault already hold the answers that they come from.

**Beside 0.5.0** nothing changes, since its nodes would read the record as an empty answer, and its replicas would not list the key. Until every node is upgraded a large excerpt gets a recipe, and a large answer from shared tables is paid for. So no recipe names a sampler after 4.

## What it costs

- With an allowance, a new large excerpt was answered in an outage of the vault, and now gets 503. Without one it got 503 before too. Keeping the recipe as its seed would have kept that, and with it the fork of `Plan.Excerpt`.
- A recipe took some hundred bytes of an analyst's storage, and the answer takes its compressed size, as a paid one does.
- An answer whose purchases alone take over 256 kB to name is still paid for. That takes tens of thousands of them.

## Options

| Option | Why not |
|---|---|
| A higher limit on a record | It puts megabytes on a shard's loop, and in every snapshot. |
| Decide first and store afterwards, as for paid answers | Until then the recipe is the seed, so the job pins a sampler and needs a lease, a finisher and the unvaulted queue. |
| A key with the time of the request and the node's current stripe | Every retry, lost race and repeated question would leave megabytes for good. |
| The pack of the node's current batch | One old time in a batch would put its pack in the folder of a long period, which every search for that period must then read. |

None of these was built.
