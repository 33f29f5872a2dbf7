# After a fork healed, a new user owned a lost user's jobs

**Found by** a trial of the operator's tools. A new user listed a lost user's SQL, read his answers, and got receipts in her own name.

**Cause.** A user's number is their place in the catalog, and the lost history's numbers were given out again.

**Fix.** Healing adds the lost users again in their places, without tokens. If a number was given out before that, recovery puts its lost charges back without their jobs.

On a shard that was not rolled back, such a user still had the lost one's jobs from the moment that she was added. So a job now has a checksum of its analyst's name, at 6 bytes each.
Under another name it is unknown and unlisted, and its ID is taken. A lost user who is added again under a stand-in name is exempt, as nobody shares that number.

She still bore his spend, until [numbers got tags](lost-users-number.md).

**Test.** `TestNoUserGetsTheJobsOfOneWhomTheCatalogLost` and `TestAUserInALostUsersPlaceHasNeitherTheirJobsNorTheirSpend`. A shard's recovery now waits for the catalog's, or for a minute without its majority.
