# The book of budget

Each ledger shard must refuse an overspend by itself, in integers, while the policy needs a view of
the whole dataset and floating point. The split: the scheduler posts numbers (what is unlocked, a level
for each block, a rate for each analyst), and the book applies a fixed rule to them, within bounds
that no posted number can move. A job that fits is therefore admitted with no call to the scheduler.

**An advance is derived, not stored.** It is what a block has in use beyond its unlocked part. A
stored advance would have to be undone on abort and repaid by steps, in any interleaving. Derived,
both happen by themselves.

**Steps carry totals, not increments,** and a number. A repeated or late step does nothing. A step
opens at most a sixteenth of a cap, so a clock that jumps a year is worth one step.

**The forecast lives in the ledger.** I first meant each home to keep a decaying histogram. But the
newest shard's leader sees most jobs, so losing that one node would lose most of the history. Homes now
hand over only the last hour's asks, and the step carries the forecast to every shard. Killing the
scheduler's node halfway through a 30,000-job replay changed the number answered by 2. The price is
about 9 KB plus 35 bytes an analyst in each hourly step, by the message's layout, and ordinary reads
leave it out.

One bug came from this. Asks are observed when a job's entry is applied, so followers collect them
too, and never hand them over. A new leader would have reported its whole history as one hour's
demand. It now starts empty.

**Speed.** Blocks are stored by run, field by field, with one map look-up for each run. Charging
three years took 6 to 8 µs on a busy machine, about 5 ns a block and not the 1 ns that I aimed for,
because every block goes through the one rule that also explains refusals. A typical job spans
about 115 blocks, so a second, faster copy of the rule would save under a microsecond. A pass over
100,000 waiting jobs that don't fit takes 9 ms.

**DPF-N in the simulator** needs a step and a pass after every arrival to match PrivateKube's counts.
A pass over the whole queue each time would be quadratic, so the simulator files each waiting job
under one short block and wakes it only when that block has room. The outcome is the same. A cluster
makes DPF-N's steps once a second. With five-second days that is coarse: on 30,000 jobs it answered
52.9% against the simulator's 53.4%, but 79% of the one-week jobs against 92%.
