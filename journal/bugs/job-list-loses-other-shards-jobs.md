# After one shard was restored, a list lacked other shards' paid jobs and called itself whole

**Found by** a tester of the vault.

**How it showed.** Jobs ran on one shard in an outage of the vault. The shard that keeps their analyst's list was then restored, and the list was empty. `restart-shard` did the same with no outage.

**Cause.** A home told that shard of each job once, and never told its next epoch.

**Fix.** When a home learns of another shard's new epoch, it reads all of its own records, and tells that shard again of those that it lists. Until it has, the list says that it may lack jobs, and a new job's ID is also claimed at that home. The home logs how far it has got, so a new leader carries on. That entry waits until every node runs 0.5.0.

Telling only the recent jobs would be quicker, but a restart forgets all of them, and an old job may have been told late.

**Cost.** After a restore, each home sends up to 10,000 listings a second until it is through. Jobs that had been forgotten come back as the newest of their list.

**Test.** `TestAnIndexThatHasForgottenEverythingIsToldAgain`.
