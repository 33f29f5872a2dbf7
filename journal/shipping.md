# Shipping logs to the vault, and restoring from it

## The problem

A Raft group that loses most of its disks cannot go on, because a survivor may lack charges whose answers are out. A backup is worse: it is healthy
within a second, and sells the same budget again. The vault is a store outside the cluster that has compare-and-swap. This page is about how each group's log gets
there and back. What a ceiling means, and what a restore writes off, belong to the ledger.

## The design

A group has one *record* in the vault. It names the group's *epoch*, and its *head*: the last shipped entry, with a hash of all before it.

1. **A leader replaces the record only if the epoch is its own and its log contains the head.** Otherwise it is *fenced*: its machine gets no message and no turn.
2. **A machine is told only of a head that some record had.** Reading a record ships nothing.
3. **A restore is the next entry of the shipped log.** The operator's command swaps it in, with the ceilings of the very record that it replaces, and a new epoch.
4. **The node that the order names claims it, by another swap.** It replays the log, and founds a Raft group of which it is the only voter. The usual steering then invites the others.
5. **Each epoch is a Raft group with its own ID.** The catalog names the present one, and a node deletes its replica of an earlier one.
6. **A change reaches the copies of the catalog only once it is shipped.**

## Why no restore or rollback gives budget back

By 1 and 3, each record's log continues that of the record before it. So the vault holds one history, whoever writes to it. By 2, whatever a leader released as
shipped is in that history, and a restore replays it. Whatever it released unshipped lay under the record's ceilings, which the restore writes off. After the order no
leader of the old epoch can swap, so it can neither ship nor raise a ceiling. Nothing here assumes that the old group is dead.

A rolled-back group lacks the head, and is fenced. If it was rolled back with its memory, it still holds the tag of an older record, so its swap fails and it reads the record.
Each record has a fresh nonce, so no tag comes back.

Two Raft groups of one epoch would each have an allowance. The claim prevents that: it is won once, and its winner keeps that knowledge only in memory. If that node
dies, the operator orders another epoch. That writes nothing more off, as the ceilings have not moved.

**Trimming.** A leader deletes only what is older than the snapshot of a record that has landed, and no later record names an older snapshot. Raft indexes go on through a
restore, so that holds across epochs. A reader who loses a file to trimming starts again from the newer record.

**The catalog.** By 6 every node's copy is a prefix of the vault's history, and so is all that a shard has logged. A restore only appends to that. So no fork arises, no number of a user or a
dataset is given twice, and the catalog can be restored alone while the shards run on.

**A copy of the vault** breaks the first step of the argument. A leader logs each record's serial number as a *note*, at most twice a second, so every replica knows how far the vault has been.
Before it claims an order, a node asks all others, and waits 10 seconds for silent ones. It refuses if any has seen a later record of *any* group, or a later catalog. With no survivor, or a
copy that is under a second old, nothing can tell.

**A missing or older record** counts as an outage, and is never replaced. A leader creates a record only while its log has no note.

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where the newest entries go | In the record, up to 32 KiB, so a job waits for one round trip | A file and then the record: two round trips |
| How chunks are found | Their names hold the hashes at both ends, and one listing gives the chain | A list in the record grows with the log. Links inside chunks make a replay read backwards. |
| How a new leader gets unshipped entries | Each replica keeps 32 MiB in memory, and else ships a snapshot | Reading the Raft log would keep it from being trimmed throughout an outage. |
| How the order reaches the nodes | Through the vault | An endpoint needs a token, which a node with no catalog cannot check. A file on each machine is not one command. |
| Who founds the new group | One node | All first members together, as at the founding: each would replay, and all would have to be up. |
| A revocation in an outage | Its tokens' hashes spread beside the catalog | Publishing it unshipped forks the catalog at a restore, and it could not pass a load that waits before it. |
| A fenced leader | Stays, and [logs its fence](vault-check.md#a-fence-is-logged) | Handing over helps nobody, as its followers have the same log. |

The price of 6 is that nodes are not replaced, nor policies changed, during an outage. A barred token is refused by every node that can reach a replica of the catalog, but the
shards hear of the revocation only once it is shipped. Until then they may charge that user's waiting jobs. The command says that it is not confirmed.

## Old machines

After the loss of every disk, new machines take the old ones' node IDs. An old machine that comes back and reaches them would be a node's twin, and take copies that were meant for it.
So such a restore starts a new lineage. Of two lineages that meet, the higher already stopped its replicas, so a restore's is lower than any founding's. The old machine's process then ends.

## A node that has just booted

Such a node [waited four minutes](rollback-or-reboot.md) for peers to show that it was not rolled back. With a vault it reads the record, and backs any log that reaches the head. Outside an outage, entries after
the head were told to nobody, but for [claims of new IDs](one-id-two-sides.md), so it may have forgotten them. What was released in an outage lay under a ceiling, and is the known limit of a rollback during one. While the vault is silent the node waits as before.

For its first 10 seconds a replica declares no outage unless it has read the record. A cold connection can take over a second, and a restored backup would then spend its allowance again with the vault in reach.

Simply not waiting would be safe too. But a rolled-back node and a lagging one would then elect a leader that lacks the head, and a third, sound disk could no longer save the group from a restore.

## Without a vault

A frozen shard is *restarted*: the catalog names a new epoch, and one node founds it on an empty state that has copied that catalog and been restored with no ceilings. So every day that is loaded by then is spent to
its cap. A replica copies nothing from a view that names another epoch for its shard, and checks that on the very view that it reads. So the old group never learns of a later day, and the new one
never charges an earlier one. Attempts name their epochs, so neither group speaks for the other's holds.

A dead catalog is not restarted. Its copies may lack a confirmed load or revocation, and an earlier attempt released 1.2 caps that way.

## What it costs

[Another page](figures-of-0.4.0.md#a-vault) has the figures. A swap carries all that was applied during the one before, so under load a job waits for one and a half round trips at each shard in sequence.

## A leader that has applied nothing

The gate compares the index of the last applied entry with the vault's head. A machine learned that index only by applying an entry, and the entry that starts a term never reaches it.
So a replica that opened at a checkpoint, with no later entry, led with an index of 0, and a head of 0. It took every charge that it inherited for shipped.
In an outage it then let out seeds that neither the vault nor a ceiling covered, and a restore could sell that budget again.

[The simulation of a lost site](simulation.md#a-lost-site) found this at its 771st seed. The leader's own tests had hidden it, because their restart applies an empty entry.
The shipper stores the index with each checkpoint, so it now tells the machine when it opens. That only makes a new leader wait for what any other would. A second reader found that this holds.

## Wrong guesses

- Any node could claim an order at first. An old cluster that still reached the vault then took the order that was meant for the new machines. That passed no cap, but restored the wrong side.
- The command first replayed into the map that tests use as a store, which sorts all keys for each range. That took 148 s for 332,000 jobs. In a replica's own store, the whole restore of 304,000 takes 12 s.
- A barrier first waited whenever the catalog had anything unshipped. Every change passes a barrier, so the first revocation of an outage would have blocked the second. Now the leader logs which version is
  shipped before it confirms anything, and a barrier needs no vault.
- A leader that was still uploading its first snapshot kept it, even after reading a record with a later one. Its files could have been trimmed by then.

## Corner cases of a restore, as of 0.6.0

- **Budget.** With no allowance, each day has spent what its answers cost. With one, each day of a restored shard has
  spent all that it could have spent without telling the vault. That counts against every analyst's limit, and so does
  what the day had spent on [slices](../docs/slices.md), since forgotten jobs may have shared that budget.
- **Jobs under way** are finished if the vault has their charge, and otherwise spend nothing. With an allowance, or from
  a vault that release 0.5.0 or an earlier one last wrote, what they held may become spend.
- **Slices.** With no allowance, each slice keeps its own spend. With one, or from a vault that release 0.4.0 last wrote,
  a day's largest spend on any slice then counts against all of them. The restore's plan names those datasets.
- **Jobs.** Every job ID gives its old answer or refusal. A job that got only 202 or 503 in an outage of the vault may
  be unknown. With an allowance, so may one that was answered or refused in that outage, and it can then pay again.
- **Waiting jobs.** A job that was waiting when that outage began waits again, and may run and pay. If its cancellation
  got 503 in the outage, send that again. A cancellation that was confirmed holds.
- **Loads, users and revocations** all hold if they were confirmed.
- **Surviving nodes** delete their old replicas of the restored Raft group once the new one has a leader, and join that.
- **Old machines** that run on by themselves stop deciding when they reach the vault. One whose node has since been
  removed cannot read it, and acts as in an outage with no allowance. A node that is in touch with an old machine's
  replacement turns the old one away. It exits with 3 if its own address leads to that replacement, or if it hears from
  a cluster that was restored with no survivor.

A node that restarts in the middle of a restore begins it again, up to three times. If it stays down, its machine boots,
or the command stops, repeat the command. It gives up after 30 seconds if an old leader is so
busy that the order cannot be written to the vault. In that case, stop that node or its jobs first.

A restored Raft group is on one disk for its first moments, so losing that disk takes another restore. Each restore of a
shard that has run since the last one writes off the allowance again.

**Never restore from a copy of a vault,** which would give back whatever was spent since the copy was made. The command
first asks the nodes, and changes nothing if one has seen a later record. If no node survives, nothing can tell. A node
that was silent then has 10 more seconds to refuse. The order is then taken back, and the cluster carries on as it did
before the command. If the true vault then counts as old too, empty it and [rebuild it](../docs/recovery.md#the-vault-is-lost).

For a cluster on your own machine, `ration up --restore` does all the steps. If the nodes have data, it first waits up
to 20 seconds, and restores nothing if the catalog and every shard serve.
