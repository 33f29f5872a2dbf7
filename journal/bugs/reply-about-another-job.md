# Clients took a reply about another job for their own

**Found by** reading the code, from a trial's lead. Behind a gateway that mixes up its replies, Go, the command, Python and R called a job cancelled or refused that could still be charged, or gave another job's answer. The console did not.

**Cause.** They asked whether a reply had a node's shape and an `id`, and not whose.

**Fix.** A reply that names another job counts as a gateway's own, so the job is sent again, or its outcome is unknown.

**Test.** `TestNoClientDeniesAChargeThatMayCome`, with "another job's end" and "another job's answer". Mock nodes in other tests now name the job that they are asked about.
