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
