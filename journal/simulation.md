# The simulator: how much is real, and whether it has teeth

## The problem

A simulator proves something only about the code that it runs, and a run without failures may only mean that it is blind.

## Decisions

**The line is drawn at the file and the socket.** The first plan gave the replicas a fake log. But marks, torn frames and trimming
are where a disk's promises are kept, so the log was written without goroutines and runs as it is. Pebble is a map with delayed commits and
flushes: it has threads of its own, and a property test holds the real store to the same contract. The one loss of data that it found was in the log's mark.

**The model shares no accounting with the ledger.** It adds up the costs of the committed answers, and compares them with the balances after
every entry. It reads those from a replica that never restarts, through ordinary requests, so it needs nothing unexported.

**Each seed switches about 40% of the faults off,** so that rare ones are not always drowned by noisy ones. A third of the faults wait for a hold and
then hit the job's home.

**Bugs are planted with the compiler's overlay,** so the product has no switch for them. A test fails when a patch no longer fits.

## What happened

The first 10,000 seeds all passed, which I did not believe. So I planted 13 bugs. Twelve were caught, eleven of them within 120 seeds.

- *A shard's no is not logged* survived 10,000 seeds. It needs one shard to give up on a living home, which takes two seconds, and another to get
  its reservation in the third second, before the home gives up. Links that are cut show as down, so the home always gave up first. What was
  missing was a link that stalls while it seems up. With that, and a plot that combines it with a cut, the bug was caught.
- *A deposed leader answers look-ups* was caught for the wrong reason: the patch also changed the replica that the model reads. The model now ignores
  what that says about waiting jobs, and catches the stale reply itself. So read the violation, and not only the verdict.
- *A home depends on the scheduler* took 2,374 seeds. A job must come to fit during an outage of just the scheduler's shard.

The first long run then failed once, on seed 48099, with a real loss of a committed entry: see `lost-disks.md`.

The second failed on three of its first 11,000 seeds, with a group that never became whole. A machine had been rolled back to an earlier disk of its own, which
had lost nothing, so a replica that the leader knew as gone came back. The leader added it on its offer and removed it as gone, five times a second.
A heartbeat's answer would have cleared the flag, but I had just made heartbeats rarer. An offer now clears it.

Two runs of 100,000 seeds then passed, at 79ce532 and, with the scheduler's new policy, at 4119633. Their longest holds were 44.0 and 32.1 s
with outages counted, and 4.6 s in both without. No seed has found a fault in the ledger or the scheduler.

## Charge first, and the production client

The job path was rebuilt, and the simulator still sent its own bare submit straight to the home. It had no ID claim, token, limit or
second load, so none of the new promises could fail in it.

**The client and relays became steps, like the replicas.** They take a clock and a timer from their host. The sweeper's goroutine became
a timer that sets itself again. Three maps were walked in Go's random order, which would have broken replay, and now are not.

**A node's goroutines are coroutines** (`iter.Pull`). I first meant to write each request as a chain of callbacks. With coroutines the
simulator calls `account`'s blocking code as it is, so "a load is confirmed too early" can be planted where it would really be. They are
6% of a run's time. The pipeline is still mirrored by hand, since it is woven through with admission and planning; only its choice of a
charge's data moved to shared code. That copy is the weak point.

**The catalog's views are real and its group is not.** What matters to the ledger is that nodes hold different views, and that costs one
pointer for each node.

**The ledger stores the number of the submission as the request,** so the model knows which token and which moment a logged job came
from without trusting `revoked_at`.

### What it found

The binding of revocations, limits and loads, the seeds and the IDs held from the first run. These did not:

| Found | Cause | Fix |
|---|---|---|
| 1 seed in 6,000: replaced blocks never dropped | A revoked user's job may rest for good, and its pin held back any range of days around it. Erased rows stayed on disk. | A job whose own blocks are current is no pin |
| 3 of 11 runs of a new plot: a shard froze | A restored node that had rejoined and restarted could not place a mark from a boot that it had lost | Peers store the boots that led to a mark |
| 1 in 8,000 rollbacks: the same again | A peer first met through a Raft message had no such list | Any message without one draws a challenge |
| 4 in 300 rollbacks: a released answer unspent on one shard | The new history called the attempt aborted, and recovery put the charge back only where a kept log had it | The home owes it to the other shards, and a kept hold is asked about |
| 1 in 5,000 rollbacks: the only proof set aside | Raft acknowledges its commit index unchecked, so the leader counted on entries that the diverged replica then dropped | It acknowledges only what it has compared |

My first plot for the frozen shard never failed: the restored witness was exposed and stopped before it could accuse anybody. It needs
the accused's greeting to arrive first.

For the witness I tried on paper to fit the ancestry into the mark itself, as a boot's ordinal or first frame. Both only narrow the guess,
because the lost history may restart any number of times.

For the lost charge, the home could have told the other shards before logging it, with no stored state. But then one shard that is down
would leave the home's own days open to be spent again, and nodes being away is how a rollback goes unnoticed.

### What I had wrong

A third of the first rollbacks failed, and most were the model's errors or known limits. It counted replayed entries twice. It demanded a
loss be found after the log was trimmed past it, so that phase now uses long segments. And in 3 of 1,000 the restored machine was the
leader, and had committed a charge within 100 ms of the rollback. No survivor knew that it was committed, so nothing proves it lost.

"A kept hold is not recovered" survived 10,000 seeds as a planted bug: it needs a voter to be rolled back within 40 ms of a hold while the
home is not. It has a scripted test in the ledger.

A planted bug once used 90 GB. A replica and its leader refused and resent an append for ever, and a network that repeats four messages
in ten made that grow without bound. A run now fails at 50,000 pending events; 1,000 sound seeds all stayed under 5,000.

## A lost site

Restores were simulated only shard by shard, on the same machines. A run of its own now loses every machine, so that the older runs keep their seeds.
New machines have the old ones' node IDs, so each machine belongs to a *site*, and messages stay within it until the two are mixed up at the end.

The catalog's group is still a stand-in. But its one replica is the production machine under the production shipper, so the restored catalog is what the vault's files give.
It always reaches the vault, so its gate in an outage is not tested here.

| Seeds | Violation | Cause |
|---|---|---|
| 771, 2674 | A second charge; answers past a day's cap | **A real fault:** [a leader that has applied nothing](shipping.md#a-leader-that-has-applied-nothing) |
| 24, 78, 100 | A paid job never finished | The stand-in dropped rows by `OldestPin`, where a node with a vault asks for `ShippedPin`. Planted in production, that is caught at seed 131, which is too late to run in CI. |
| 84 | Rows dropped while a job needed them | The model follows no log in a disaster, and had missed that the job was stored. In this run it asks for every answer again instead. |
| 264 | An analyst past a confirmed limit | The model dated a charge by the release of its seed. |
| 196, 2183, 2537 | The same | The limit was confirmed after the restore, and the old site cannot hear of it. The manual says so. |

Two planted bugs had drifted out of CI's reach, since any change to the ledger's bytes gives every seed a new run. A forgotten partial cancellation survived 27 minutes of a core, and a restored home's abort 11.
A run that aims at both catches them at seeds 182 and 2, within seconds. The unsynced high-water mark still took 2,217 seeds.

## What it cannot see

Goroutines and locks, since one thing runs at a time; the race detector runs over the in-process cluster tests for those. Pebble, gRPC,
the catalog's group, the HTTP layer, admission and the scans. And size: a run has about 50 jobs, so limits on queues and entries are
never reached.

## The runs, checks and planted bugs of 0.6.0

### A plain run

The seed chooses 3 to 8 first nodes and up to 2 to add, 1 to 4 shards of 3 or 5 replicas, and a policy. Four seeds in
ten use relays, which a real cluster of that size would not. One in three starts under the rules of the release before
this one, and most of those are upgraded during the storm.

Four analysts submit, retry, watch, look up and cancel jobs over few days or many, often for more than the budget. They
also use revoked tokens, send an ID again for other days, and leave without their answers, some of which cannot be read
later. A steward revokes and reissues tokens, raises and lowers limits, loads new and old days, and abandons jobs whose
rows are lost. The steward repeats each command until it is confirmed.

A run has these phases:

1. **A storm** of 6 to 18 seconds brings a random subset of the faults below. A quarter each are aimed at any node, at a
   leader, at a job's home between its holds and its decision, and at a node between a charge and its answer.
2. **Healing** ends the faults. Clocks stay wrong, and delayed messages still arrive.
3. **Maintenance,** in three runs of ten: machines are added, drained, replaced, reinstalled, restored and restarted,
   with a wait for health after each step.
4. **An outage,** in half of the runs: one shard loses its majority, until the others have done all that they can
   without it.
5. **An audit** reads every job and balance from the leaders.
6. **An unnoticed rollback,** in 15 runs of 100: a machine goes back to an old copy of its disk while all nodes that
   know better are cut off, if possible just after a charge across shards. Shards lose charges and go on spending, and
   then the other nodes return.

| Where | Faults |
|---|---|
| Processes | Kills, pauses, shutdowns, power cuts on one node or all, a crash at any write, sync or send |
| Network | Lost, repeated, reordered messages; delays up to 20 s; stalled links; one-way and overlapping partitions |
| Clocks | Jumps of up to ten years either way |
| Disks | Slow; writes and syncs that fail and may still apply; emptied; an old copy of the data or the state; a flipped bit; a deleted file; reinstalled machines; a whole machine rolled back; every disk lost |
| Catalog | Nodes added, drained and replaced, and shards moved; changes that reach nodes late, or not at all for a while; an old copy after any harm to a disk |

Nine runs in ten harm a disk only once the last harm is repaired. The tenth does not wait, so shards may freeze. Such a
run checks only that nothing wrong happens, and not that jobs finish.

Before the last phase, a whole machine is rolled back only while its peers are there to
[notice](../docs/recovery.md#how-a-node-notices-an-old-disk). The [wait after a boot](../docs/recovery.md#a-machine-boots) ends after
2 seconds here, as if an operator had vouched.

### The other kinds of run

### A run with a vault

The production code [ships each shard's log](../docs/architecture.md#restores) to a simulated [vault](../docs/vault.md), which goes
down, is slow, loses replies and lets writes land late. The steward changes the allowance. After the storm, one run in
twenty loses the vault for six minutes. Holds must still end, and jobs that fit must still run (promises 2 and 5).

After the audit come one or two *disasters* under load: a shard loses most of its disks, every machine is rolled back,
or an old majority goes on and never hears of the restore. The shards are then restored, or in one run of ten restarted
with no vault.

An answer counts as released once its noise seed reaches any node. No day may pass its cap, no analyst may pass a limit,
and the restored spend must cover every released answer. Outside an outage of the vault, no job may be charged twice.
Half of the runs have no allowance. Each day's spend must then equal its released answers' cost, and be no less than any
balance has shown. A job that was told of its end must end the same way when it is sent again.

### A run that loses a site

A *site* is one machine for each node. After a storm, every machine is lost under load, in half of the runs just after
most of one shard's. Blank machines then restore the catalog and every shard from the vault. The old machines come back
as a whole cluster, and analysts send both sites ever cheaper jobs. At last the two sites' messages are mixed up, and
the old one must stop.

The checks are those of a run with a vault. The restored catalog must also have every load, limit and revocation. Here
the catalog is production code on a single replica, which always reaches the vault.

### An aimed run

This run has no storm. It sets up two moments that a storm rarely brings: a cancellation reaches only some shards, and a
home is lost just after it has answered a job across shards. In half of the runs, jobs across all shards must also
finish while each call to the vault takes 4 to 28 seconds.

### A run with slices

Most jobs have a [slice](../docs/slices.md) of one of two columns. Some loads append, and others replace a job's days while
several shards hold budget for it. One run in four has a vault too.

### A run with wide charges

Half of the jobs also pay on up to 364 days on each side of their own. The model follows those days too, loaded or not,
and holds each to the cap and the patient share. Two runs in three have a vault, and end in a disaster.

### A run with projects

This is a run with wide charges in which a steward creates, changes and ends projects, even during a disaster. No answer may pass a reserve, or follow a confirmed removal or end.
Once the faults stop, an open project must have what its jobs left on every shard, and any other must have nothing.

### A run with shared tables

This is a run with slices in which pairs of nodes also race to buy [shared tables](../docs/shared-tables.md), and each try at a
job may bring its own answer from them. A purchase must be charged once and within its limit. An answer must obey every
confirmed load, revocation and setting, and must never change.

### A run with checks

This is a plain run in which waiting jobs must be planned again, checked after a withdrawal, or given an excerpt, by a
node that is slow and often cannot tell. Many jobs come from database connections, which may close without cancelling
them. A job that has waited may pay only after its check, and after an invitation that its open connection has accepted.
No job may pay for a question that has been answered.

### A run with a payment

The steward closes the dataset during the storm, and has it [pay for lanes](../docs/steward.md#moving-a-stored-dataset-to-lanes). Each day must pay its whole fee once, within its cap, and no
job may be charged on the data from before the payment.

### A run with upkeep

The steward erases patients, and half of the questions read a table that no load changes. No reused answer may outlive a load of its table, or more erased patients than the limit.

### What is checked

The checks do not trust the ledger's sums. A separate model works out each day's spend from the committed answers,
counting each answer against the rows that it pins.

| When | Check |
|---|---|
| Every entry, on every replica | All replicas apply the same entries, with none skipped or repeated. A majority has synced an entry before any applies it. A term has one leader. |
| Every committed entry | On each block, spent ≤ the answers' cost ≤ spent + held ≤ cap. Spent and held are exactly what the answers and open holds come to, and spent never falls. A job ends once. A refused job could never fit. A reused answer was paid for. Unlocking is no faster than time allows. |
| Every charge and reuse | It obeys every confirmed revocation, limit and load. No two charges share a noise seed. |
| Every new job | Its ID names no other request, unless a home [could reach neither the index nor the other](../docs/architecture.md#a-jobs-path). It was never told that it does. |
| Every expiry | The job's patience has passed in true time. Each clock jump may count for 250 ms, because a simulated clock has no monotonic reading. |
| Every reply | A final state is the committed one, with the same noise seed and data version. No noise seed is shown before its charge, and nothing to a token whose revocation was confirmed. A committed job is never called unknown. |
| Every answer | A noise seed meets one version of the data, the one that its charge pins. Every answer of a charge, released or stored, is the same. |
| Every drop of replaced rows | No unfinished job needs them, and no later charge pins them. |
| All the time | Messages do not multiply without end. |
| Every start | No node gives up a disk that lost nothing, or meets a second founding. |
| After healing, and in an outage | A hold ends within 30 seconds, unless its own shard has no majority or it is in doubt. A job that fits is decided within 5 minutes. Every submission gets a reply. Every charged job is stored, unless its token is revoked and its data is current. With all nodes up, every command is confirmed, all replaced rows are dropped, and every shard regains its members. |
| The audit | Nothing is held, and each block's spend is exactly its answers' cost. |
| After the rollback | Spend covers the released answers of both histories, also past the cap, and none twice. A lost job has its first charge back, unless its ID was used again. Losses that [leave no proof](../docs/recovery.md#a-backup-was-put-back) are left out. |

A hold is *in doubt* while its home has no majority, and every other shard of the job that has a majority holds it too.
Nobody can then tell whether the job was charged, so the hold lasts as long as the outage does.

| Bug | Caught as |
|---|---|
| An answer is released before its commit | A reply that is not the committed state |
| A hold is freed by a timer | An answer that is not charged on a block |
| An attempt's number is reused after an abort | The same |
| A shard's no is not logged | The same |
| A deposed leader answers look-ups | A committed job called unknown |
| Only the home is asked about a hold | A hold older than 30 seconds |
| A leader serves before it has applied its own term | The same |
| A home depends on the scheduler | A job that fits for 5 minutes |
| An empty disk votes | A committed entry lost, or a term led twice |
| An old disk is trusted | The same |
| The high-water mark is not synced | The same |
| Empty disks found a shard again | The same |
| Reinstalled machines found their shards again | The same |
| A founding does not ask every first node | The same, or a second founding |
| An entry is acknowledged before its sync | An entry applied without a synced majority |
| The log is trimmed past the durable state | An honest disk given up |
| A witness forgets what led to a mark | A shard that never regains its members |
| A revoked token spends, on arrival or after waiting | A charge after a confirmed revocation |
| Holds are committed under an old limit | An analyst past a confirmed limit |
| A load is confirmed before a home has logged it | A charge on rows that a confirmed load replaced |
| Reuse ignores the data version | The same |
| A node scans its newest data, and not the pinned | One noise seed on two data versions |
| Data is pinned by its version's number, and not its content | The same |
| An answer that nobody has read is reused | A reuse that cannot be answered |
| A cancellation that overtakes its job binds one shard only, or is forgotten | A charge after a confirmed cancellation |
| A round's yes is sent before it is logged | An answer that is not charged on a block |
| The oldest pin ignores unfinished jobs | Rows dropped while a job needs them |
| A resting job keeps other days' rows | Replaced rows that are never dropped |
| A new leader forgets the unfinished jobs | A charged job that is never stored |
| Patience follows the time of day | An early expiry |
| An index forgets that an ID is taken | One ID for two requests |
| A home without the index asks no other shard | The same |
| A recovered charge stays at its home | Spend that lacks a released answer |
| A restore starts at the shipped spend, and not the ceiling | The same |
| A noise seed or a yes skips the [ceiling](../docs/architecture.md#restores) | The same |
| A ceiling is logged before the vault has it, or falls in the vault alone | The same |
| A home that was restored with an allowance aborts an old attempt | The same |
| With no allowance, a commit skips the gate, or a restore spends an abandoned hold or writes off its own | Spend that no answer has |
| With no allowance, a refusal or a balance shows what the vault lacks | A job that ends twice, or spend that falls |
| A job is leased before the vault has its charge | A job that is charged twice |
| A write-off counts against no limit | An analyst past a confirmed limit |
| A shard holds for rows that it has folded, or a home charges for rows that it folded after the holds | A balance that differs from the model's |
| A fold keeps no counters for its open holds | The same |
| A replacement does not fold, or an append does | The same |
| The ceiling of `unlocked` ignores what is unlocked | An outage that locks budget again |
| A restored cluster gives way to its old machines | A second founding |
