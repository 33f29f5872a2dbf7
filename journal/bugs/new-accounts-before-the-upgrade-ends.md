# An upgraded node stored what 0.6.0 can't read

**Found by** a tester of rolling upgrades, before 0.7.0 was released.

**How it showed.** With two nodes of three upgraded, the node of 0.6.0 showed an analyst no spend on 280 of the 365 days that they had paid for.
A node that went back to 0.6.0 panicked at its start: `budget record 07… is of an unknown format`.

**Cause.** [Compact accounts](../accounts-as-curves.md) and [draws that are filed unread](../filing-without-reading.md) were to wait for release 7. Both asked `knowsMeanings`, which has been true since 0.5.0.
Nothing in a shard's log said that every node had release 7. So a replica of 0.6.0 that took over such a state would also have missed the appended draws.

**Fix.** From release 7, a `Configure` has the release number. A shard keeps the highest in its header, and both forms wait for it.

**Tests.** `TestAccountsAreCompactOnlyUnderRelease7`, `TestASecondDrawIsAppendedOnlyUnderRelease7`, and `upgraded-node-stores-what-the-old-ones-cannot-read.py` in `test/known/mended`.
