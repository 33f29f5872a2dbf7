# Committing a job across shards

## The problem

A three-year job pays on 40 shards, all or nothing, and its answer may be seen only once that is durable. Messages can be lost,
repeated or hours late, and any leader can be deposed without knowing it. The outline was given: holds on the other shards, then one
entry at the home. What was open is below. None of these was built both ways; they were decided by argument, and then the simulation
(100,000 seeds) and the fault runs on real processes looked for a counterexample. Neither found one in the ledger.

## Decisions

**An abort is not logged at the home.** The first plan logged every decision. But an attempt can commit only in its own term, and
only that term's leader can propose it, so not proposing is as final as a log entry. A later leader has applied all earlier terms
before it speaks, and reads "not committed" as aborted. That saves a sync on the path that is hot exactly when budget is scarce.
The cost is one rule that is easy to get wrong: a leader must say "unknown" about a later term than its own.

**Outcomes are remembered for ever, as two bits each.** The usual way to refuse a late reservation is a floor per home, below which
all is decided. We started to write that and stopped at this case: the home is down, a shard asks its peers, and a peer has forgotten
the attempt because it is below its floor. If it says "never held", a committed charge is released. If it says "don't know", an
aborted hold stays in doubt for no reason. Attempts are numbered densely in a term, so a bitmap costs 3 MB for 11 million jobs and
needs no floor, no acknowledgements and no garbage collection. The same table serves the home.

**A refusal is logged.** It looked safe to refuse from the leader's memory, since spend only rises. It is not: a deposed leader can
ask another shard, see the spend of this very job as committed by its successor, and tell the analyst "refused, nothing charged".
Through the log, the first final state wins. The price is that a refused ID stays used.

**A job that cannot run still asks every shard,** without holding. Otherwise a job that is short at its home and can never fit
elsewhere would wait a day to be told so.

**Ordered holds include the home.** After a clash, holds are taken in shard order. With the home's days still charged last, two jobs
homed on each other's shards each hold one and fail on the other, for ever. So an ordered attempt takes a hold on its own shard too.

**Reads that can be wrong go through the log,** as an empty entry, and not through Raft's read index. They share a sync with the
jobs around them, and the pure core needs no second mechanism. A final record needs no barrier, as it never changes.

**The receipt is signed when it is sent,** not stored. Ed25519 is deterministic, so every node writes the same bytes, and no signed
receipt exists for a candidate that was never paid for. It costs 5 to 8% of the ledger-only path.

**The index lives in the ledger's groups,** by analyst. With one shard, or when it falls on the home, a narrow job's claim rides in
the job's own entry. A wide job claims first, because there a dropped scan saves more than the entry costs.

**The scheduler is a pass inside a leader,** with its heavy part handed to another goroutine, and not a service. The fallback that
promise 5 needs is then the same code with a shorter list of homes. It reads spend only for analysts who have a job that may fit,
since everyone's would be 88 MB.

## A wrong guess

We assumed that refreshing the catalog from peers and then asking the home was enough to refuse a day as not loaded. The fault runs
showed 439 such refusals of confirmed days in 400,000 jobs, from nodes just back from a partition whose peers had not answered in
time. The home's reply now carries its catalog version.

## Three rules that keep holds from blocking other jobs

- No hold is taken while one of the job's shards is known to be unreachable.
- If an analyst's new job across shards is not charged at once, then for 10 seconds their new jobs take holds only after
  every shard has said that they fit.
- A waiting job whose attempt lost to another job takes its next holds one shard at a time, in order. So two jobs cannot
  abort each other for ever.
