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

## What it cannot see

Goroutines and locks, since it has one thread; the race detector runs over the in-process cluster tests for those. Pebble, gRPC, the catalog, the
HTTP layer and the scans. And size: a run has about 50 jobs, so limits on queues and entries are never reached.
