# Rows and answers in the vault

## The problem

Shipping a shard's log brings back its ledger after every disk is lost. But the ledger only names rows and answers by their hashes. A restored cluster also needs
the rows of every confirmed load, and the bytes of every answer that was given. They must get to the vault without making jobs depend on it, and what is no
longer needed must leave it, even while an old cluster that has been fenced off still runs against the same vault.

## A folder with compare-and-swap

| Option | Why not |
|---|---|
| `flock` around compare and rename | A leader that is paused inside the lock stops its successor until it wakes. The lock spans a sync, so a busy leader is nearly always inside it. |
| A numbered file for each version, made with `link` | Old versions must be deleted, and a paused writer can then make a deleted number again. Every read needs a listing. |
| **Delete the rivals' drafts** | Chosen |

A writer makes a draft, deletes all other drafts of that file, compares the file, and renames its draft over it. Suppose that A renames between B's comparison and B's
rename. Then A's draft survived B's deleting, so it was made after B's. So A's deleting found B's draft, and B has nothing to rename. Two writers can spoil each
other's tries, and then both wait a random time. A paused writer holds nothing.

The folder for drafts also marks the store. Only attaching makes it, so the empty mount point of an absent disk is an outage.

## MinIO and a missing key

MinIO lets `If-Match` create a file. Reading before each swap would close that, and would add a round trip to every job. So a store reads first unless the tag is from
its own last swap. Ration never deletes a record. If a person deletes one under a running leader, that leader writes its own next record, which does no harm unless
it had been fenced off and had not yet noticed. A bucket that is emptied loses its label too, and each node looks for that every second.

## Encryption

AES-GCM with random nonces is good for 2³² files under one key, and 40 shards that swap 50 times a second write that many in 25 days. So each file has its own key, from HKDF
over a 256-bit salt and the file's name. The secret is the seed of the first receipt key. It is the only secret that every stored cluster has in every node's configuration. The price is
that a removed node's configuration still opens the vault, so its access to the store must be taken away. `age` would have added a dependency, and does not bind a file to its name.

Lengths are not hidden, and a block's length follows its number of rows. Whoever can list the vault learns what a listing of a node's disk would tell.

## Attaching

The first plan let a node attach whatever vault its configuration named. A reinstalled cluster whose vault was not mounted would then have made a second vault, and spent again. So only
a person's command labels a store. A new cluster has its vault in its founding entry. A node whose configuration names a vault that its catalog lacks runs no jobs, since its data is from before the vault.

## Blocks

A block's name in the vault has its load, its day and its hash, so a name never has two meanings. An upload writes it there beside its copies on the nodes. Before the commit, the node lists the
load's files and copies any that are absent, which covers a vault that was attached in mid-load. The catalog refuses a commit whose copies were counted before the vault was attached. So every
load is either older than the vault, and is back-filled, or was checked against it.

**A file is deleted only for a reason that is shipped and can never be undone.** Any restore, earlier or later, then starts from a state in which the reason holds. It does not matter how long the deleting
node is paused, or whether its cluster has been fenced off meanwhile.

| File | Reason |
|---|---|
| Of a superseded block | The later load is shipped, and so is a state of every possible home in which no job pins the block or can come to |
| Of a load that was never committed | The catalog's refusal of that load is shipped. The cleaner asks for one after six hours, and the catalog decides each load once. |
| With another hash than the committed one | The commit is shipped |

Deleting whatever the catalog does not name was the obvious rule, and is wrong: a fenced cluster would delete each load of the restored one. Under the rule above it cannot ship a refusal, so it deletes nothing.

## Answers

A node writes each batch of answers to the vault as one *pack*, before it sends them to their keepers. That is at most five files a second, or more while retries hurry it. Only then does the home drop the seeds.
The question is what happens when the vault does not take the pack.

| Option | Why not |
|---|---|
| Leave the job unfinished | Retries through other nodes and reuse wait for the vault, and a leader keeps every unfinished job in memory: over a million in ten minutes at 2,000 a second |
| Drop the seed, and let keepers catch up | After the outage the log is shipped in a moment, and the answers take longer. Losing the disks in between loses answers, even some that were given before the outage. |
| Keep the log from being shipped until they have caught up | One dead node prolongs the outage for every shard |
| Put the answer in the log | Exact, but the leader's loop and links carry every answer again, as they did in 0.1.0 |
| **Finish the job, and queue its seed on the home's disk** | Chosen |

The report of a stored answer says whether the vault has it. If it does not, the same entry that finishes the job puts a copy of its record, with the seed, in a queue in the shard's store. The queue pins rows as an unfinished job does.
So in every state of a shard, and thus in every shipped one, each answer is in the vault or can be computed from what is. The leader's node empties the queue: it fetches the answers from the cluster, packs them, and logs how far it has got.
After a restore it finds no copy, and computes them again. That is a second scan for one charge, which a fault could cause before too.

Answers from before the vault have no seeds. The catalog's leader waits until every shard has logged the vault, so that all later answers are covered by the rule above. It then lists all nodes' answers in order of time, packs them, and
records in the catalog that it has finished.

A pack's name holds the times of its first and last charges, under the shortest period of 33 seconds, 35 minutes, 37 hours or 99 days that has both. An answer's key holds the time of its charge, so four listings find its
pack, and no index is needed. A restored cluster therefore serves old answers at once, and copies the rest back in the background.

Packs are never merged. A cluster with little work writes one for each job.

## Measured

One run of three nodes on a shared machine, with MinIO behind 50 ms, 6 million rows in 1,096 days, and 128 clients that counted one week. The shards did not yet ship their logs, so this is the cost of rows and answers alone.

| Step | Result |
|---|---|
| No vault | 10,900 jobs/s |
| Attaching, until the blocks and 109,000 answers were copied | 14 s |
| With the vault | 10,500 jobs/s, in 15 packs a second |
| 20 s in which the vault was silent | 8,400 jobs/s, and none failed |
| Catching up on those 169,000 answers | 13 s |
| Every node's blocks and answers deleted: two old IDs, then a three-year job, then health | 1 s, 8 s more, and 3 s more |
| All 382,000 IDs again, with the vault cut off | The same rows |

Eight blocks travel at once, so at this size the round trips and not the bytes set the time. Catching up runs at about 13,000 answers a second for each node that leads shards.

A second run, with the logs shipped too, differed in two rows. Catching up on 186,000 answers took 22 s. And with the vault in reach the 128 clients got 1,050 jobs/s, because each job waits for two round trips of its shard's log.

One node with 60 million rows (1.1 GB), stored by 0.3.0, was healthy 16 s after `ration up --vault` on MinIO with no delay. After its disk was emptied, `--restore` gave two old IDs their bytes in 2 s, and answered a three-year job in 7 s.
