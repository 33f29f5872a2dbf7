# A new user bore a lost user's spend

**Found by** a trial of the operator's tools, as the rest of [a larger bug](healed-fork-gives-jobs-to-another-user.md).

**How it showed.** With no vault, a rollback made the catalog forget bob, and eve was added before anybody noticed. A shard still had his charge, and counted it against her limit.

**Cause.** A user's number in the ledger was their place among the users.

**Fix.** Two histories can part only while a replica is away from each. So if the catalog's leader misses one of the group's nodes, a new user's number is a 30-bit hash of their name. Healing adds each lost user under their own number.

| Choice | Why |
|---|---|
| A hash, and not a random number | An operator who misses bob adds him again. He must then have his jobs and his spend, or his retries would pay twice. The number keeps his place's remainder among the shards, so with several that takes the same place, as it did before. |
| Only while a node is away | A large number takes four more bytes in each record and message, and needs a new format of exports. |
| An export still counts its users | Auditors' own programs rest on that. Only the hash chain has the ledger's number, which `add_user` states. |

**Cost.** A cluster that has such a user gives exports of format 5.

**Still open.** Two users can share a number if both were added before every node was upgraded, or while their leaders missed no node. For the lost one, that is about a second after a node has gone silent.

**Tests.** `TestAUserWhoTakesALostUsersPlaceHasNeitherTheirJobsNorTheirSpend`, `TestTwoHistoriesGiveOneNumberOnlyToOneName` and `TestAChainHasAUsersLedgerNumber`.
