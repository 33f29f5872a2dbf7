# One wrong clock ended a project for good

**Found by** a tester of the core, who moved the date of the catalog's leader 40 days ahead for three seconds.

**How it showed.** A project with 30 days left ended. An outsider then spent 90% of a day of which 60% had been reserved, and no new project could get that back.

**Cause.** The catalog's leader ended projects by its own clock.

**Fix.** Once its own clock has passed the end, it asks all nodes for theirs, and goes by the latest time that most of those who answer have reached.
A node of 0.6.0 states none, so in an upgrade the new nodes decide alone.

**What is left.** A node with such a clock still refuses the project's jobs meanwhile, and a shard's leader cancels those that wait. Both are free, and can be repeated.

**Tests.** `TestOneNodesClockEndsNoProject` and `TestOnlyMostClocksBringTheAgreedTimeForward`. The tester's script is not in the suite, since it works with only one kernel's clock.
