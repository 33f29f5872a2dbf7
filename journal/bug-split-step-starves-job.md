# Two shards that made the same step apart starve a job

**Found by** a tester of the scheduler's fixes. It came with the fix that lets a second shard make unlock steps while the newest is away.

**How it shows.** Two shards cannot reach each other while a step falls due. Afterwards the cluster is healthy, and a job that fits the unlocked budget does not run. By reading, that lasts until the next step, up to an hour.

**Cause.** Each side makes the step from its own demand, so they have the same step number and different rates, and neither catches the other up. A pass then grants
an advance that the job's shard refuses, and leaves no room for the job that fits.

**Open.** No fix was tried. A step could be named by its maker too, and shards that differ at one number be sent the same rates.

**Test.** `test/known/cases/split-step-starves-job.py`, which is expected to fail.
