# The vault, checked on real processes

## A fence is logged

A fence used to end with its leader's term, because a deposed leader can also find a newer head in the vault. So a fenced cluster that restarted, or elected
another leader, during a later outage spent its allowance again. Two copies of one cluster released 1.6 caps that way.

A fenced leader now proposes a note that says so, and later leaders start fenced. A leader that was merely deposed proposes that note after its successor has
committed the newer head, so it can never commit it. Only a record that the leader may replace ends a fence. The rule only ever withholds answers, so it cannot give budget back.

## The lead follows the vault

An outage was judged by the leader alone. One node with a broken mount therefore stopped all loads and changes for as long as it led the catalog, and with no allowance, all of its shards' jobs.
Followers now say whether they reach the vault. A leader that has been worse off for five seconds hands over, and a node without the vault is not preferred.
Counting such a node as slow would have been less code. But in a common outage all would count as slow, and a leader that really is slow could not hand over.

## A sliced hold is written off whole

A restore drops a shard's holds, and wrote off only what they had added to the day. A sliced hold under another value's counter adds almost nothing. The cap was safe. But the
hold's analyst got its cost back against their limit, and both verifiers rejected the honest export, because the home had a charge that no write-off paid for.
Killing all nodes under sliced jobs, with no allowance, showed that on the third try.

A day now restarts at the greater of its ceiling and its use, less what is held, plus the whole cost of each hold, up to the cap. That is never less than before, so the
argument for the cap stands. The cap can cut a write-off short, so on a day with nothing left the verifiers check only that all jobs fit under the cap.

## Smaller faults

| Seen | Now |
|---|---|
| A living old cluster claimed the order that was meant for the new machines. | The order names its node. |
| `up --restore` refused a backup that was put back, and a restore that had been killed. | It restores unless every group serves. |
| `up --vault` on a stored cluster said that it served while the vault had no rows yet. Emptying the disks then lost everything. | It waits for the copy. |
| A folder from before the vault could not be restored with `up --vault`. | A vault that has this cluster's record is noted before the nodes start. |
| After a restore that closely followed an outage, 282 of 1,200 retries got 503 at once. | A retry waits while its answer is computed again. |
| A restored cluster said for a minute that answers had lost every copy. | The catalog's leader looks again once they are old enough to be compared. |

## What was run

Three nodes and three shards, unless a row says otherwise. Clients recorded every reply, for sliced, wide, reused and waiting jobs on a paced and an immediate dataset of 100 days.
Released cost was added up for each day and value, over all copies of the cluster. Up to 1,200 old IDs were retried after a restore, and their decoded replies compared.

| Promise | Tried with | Result |
|---|---|---|
| No day passes its cap | An old majority without the vault, and then with it; the whole folder put back, with and without `--restore` | Held |
| | A fenced copy that restarts in an outage | Broken, and mended |
| With no allowance, a rollback in an outage spends nothing | The folder put back, and left for over four minutes | Held, though no leader was ever elected, so the gate was not reached |
| Old IDs give old answers | Two disks lost, then all; up to five restores in a row; restores killed at five moments; MinIO and a folder | Held |
| Confirmed loads and revocations hold, and new days can be used | The same; a revocation in an outage, with every node restarted | Held |
| Both verifiers accept, with all answers and `--earlier` | After restores, with and without forgotten answers | Broken by sliced holds, and mended |
| Jobs run through a long outage | MinIO paused for 329 seconds, with six single restarts and one of all nodes | Held. The slowest job took 10 seconds. |
| A paused leader stops nobody | 36 pauses under load, on a folder | Held |
| One node without the vault stops nobody | Its URL changed to an absent folder | Broken, and mended |
| Attaching loses nothing | During loads; to a folder of 0.3.0 | Held once the copy had ended |
| A fenced cluster deletes no needed block | A reload on the new side, then a drill | Held |
| A vault that is renamed or emptied is an outage | Then `rebuild --lost`, a drill and a restore | Held |
| A dead shard restarts without a vault | Six nodes, four shards, two of them dead | Held |
| A store that ignores conditions; lost replies; growth to seven nodes; a boot; speed | | Not checked here |
| Recovered charges on top of a write-off | | Not checked |

A revoked user's waiting job was not charged in the one outage in which that was tried, though nothing in the code prevents it.

## A second check

The fixes above were read again and tried again, and none broke. This check then tried what the first had left out. No run passed a cap or a limit.

| Tried | Result |
|---|---|
| A fenced copy restarted in an outage; one node without the vault; seven restores after kills under sliced jobs, with the default allowance | Held, and both verifiers accepted the restores |
| A limit of 0.4, through five restores, two of them after outages | Held. The analyst got 0.386 with no allowance, and 0.188 with one of 0.05. |
| A rollback in an outage with no allowance, in a copied folder so that leaders were elected | Held. Jobs were told to wait within 10 seconds, and none was answered, also after a node was killed. |
| Two old machines meet a new one that has only the catalog and shard 0, with and without the vault | Held. Both exit, so their sound shards must be restored too. |
| [Sliced jobs in an outage](ceilings.md#sliced-jobs-in-a-long-outage), by two analysts of whom one has a limit, and then a restore | Held in three runs, and both verifiers accepted them. On the paced dataset, jobs waited once their advances reached the ceiling. |
| A read-only vault folder on one node | Mended |
| A restore over a vault with 1.2 s round trips | Broken, and mended. It takes 47 s. Just after it, 9 of 60 retries got `finishing`. |
| A restore against busy leaders, with 150 ms round trips | It cannot win. Repeating it afterwards was broken, and is mended. |

| Seen | Now |
|---|---|
| If the catalog's last change was its own restore, the nodes refused every further one as "a copy". So repeating a command that had stopped half way left all groups fenced. | A node may be as far as an order that the vault itself has. Simply counting all orders would let a real copy pass after enough repeats. |
| A shard's restore waited for a shipped write of the catalog. Where each write takes over a second, each is an outage, and 200 s were not enough. | It reads in the catalog's record that this node's epoch runs. |
| An order lost to a busy leader 200 times, in silence, for 149 s. | It says why after 30 s. |
| A node that could only read the vault passed its own check, and so kept its groups. | Once one of its groups fails to ship, it tries a write each second, and counts as lacking the vault until one succeeds. Reads and deletions go on, or a full vault would never be cleaned. |
| On a backup, `up` waited a minute, or for ever if the backup was from before the vault. | A node's readiness says if a group is fenced, or frozen with a vault. `up` then stops waiting, and names `--restore`. |
| A fenced shard's jobs got `no_majority`. | Nodes with a replica see the logged fence, and say `needs_restore`. That still takes 10 seconds. |

Three things remain. A vault whose writes all take over a second confirms no change to the catalog. A shard that was restored a moment before an outage
serves only after it, because the catalog has yet to record its epoch. And on a day with nothing left, the verifiers cannot tell a job that a restore forgot from one that an export left out.

## What clients see in an outage, as of 0.6.0

- Stored answers are still retried. A job that needs budget waits uncharged, with the reason
  `vault_unreachable`. One that was charged just as the outage began is `finishing` until it ends.
- A job that is cancelled or expires stops waiting, but gets 503 until the vault has its end. With no allowance, so
  does one that is refused, or answered for free. After a change of leader, earlier jobs of these kinds get 503 too.
  A new free answer of over 256 kB gets 503 under any allowance.
- With no allowance, a balance shows a charge that the vault lacks as held, and that dataset's audit export gets 503.
  After a change of leader, so does a balance that may have such a charge.
- An allowance is used only once a call has failed or timed out, and only by a node that has reached the vault since it
  started. A node that has not hands its Raft groups to one that has.
- Loads get 503 with the code `vault_unavailable`, though a commit first waits 20 seconds. Changes to users, policies and nodes get 503 too.
- A revocation is not confirmed, but each node that reaches the catalog refuses the tokens within a second or so.
  That user's waiting jobs may still be charged.

The cluster catches up by itself afterwards, and is not healthy until it has. If only one node loses the vault, or the
right to write to it, that node hands the Raft groups that it leads to others within about 10 seconds. If all nodes of a
group lose it, the group then ships its log through a node that has not. If the vault's files are gone for good, [rebuild it](../docs/recovery.md#the-vault-is-lost).
