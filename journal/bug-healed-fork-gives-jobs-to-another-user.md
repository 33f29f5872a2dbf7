# After a fork healed, a new user owned a lost user's jobs

**Found by** the tester of the operator's tools. She listed his SQL, read his answers, and got receipts in her own name.

**Cause.** A user's number is their place in the catalog, and the lost history's numbers were given out again.

**Fix.** Healing adds the lost users again in their places, without tokens. If a number was given out before that, recovery puts its lost charges back without their jobs.

**Still open:** on a shard that was not rolled back, such a user has the lost one's jobs from the moment that she is added. Random numbers would close that, but the audit's format, both verifiers and the choice of an analyst's index rest on users being counted in order. Closing her account would punish every such user, though most lost users have no job. The report names her.

**Test.** `TestNoUserGetsTheJobsOfOneWhomTheCatalogLost`, and for the open part `test/known/cases/lost-users-number.py`, which is expected to fail. A shard's recovery now waits for the catalog's, or for a minute without its majority.
