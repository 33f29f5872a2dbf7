# A new user bears a lost user's spend

**Found by** a trial of the operator's tools, as the rest of [a larger bug](healed-fork-gives-jobs-to-another-user.md).

**How it shows.** With no vault, a rollback makes the catalog forget bob, and eve is added before anybody notices. A shard still has his charge, and counts it against her limit.

**Cause.** A user's number in the ledger is their place among the users.

**Tried in 1a1d6f63, and undone.** Two histories part only while a replica is away. So while the catalog's leader missed a node, a new user's number was a hash of their name. Exports still counted their users, and only hash chains had that number. The script then said right.

A tester then added bob again, with every node up. He got his place, and not his hash, so his retry paid twice. That is worse than the bug, and adding a lost user again is the likelier thing to do.

**No rule that keeps places can mend it.** Suppose a user who is added while all nodes are up gets their place, as every export's hash chains assume. Bob is added so, and pays on a shard.
Most of the catalog's replicas are then put back, while every node that knows of him is down. The next user is added on a catalog that is the same whether they are bob or eve, and whatever the lost user was called.
If that user gets the place, eve bears bob's spend. If not, bob's retry pays twice. So a rule can only choose between the two, or refuse new users while a node is down.

Hashing only while some node has lately been away would mend the case of a single restored machine. It was weighed again for 0.7.0, and not built: a busy node seems down for a moment, so healthy clusters would get the new format of exports at random.

**Fix.** [A number keeps the place, and gains a tag of the name](../users-numbers.md). The argument above overlooked that only the chains need the bare place.

**Still open.** A new project likewise bears the spend of a lost one with its number. On three nodes, the cap held and both verifiers passed. A project's ID is the version that made it, and the verifiers compare it with other versions, so it has no room for a tag.

**Tests.** `test/known/mended/lost-users-number.py`, `TestAUserInALostUsersPlaceHasNeitherTheirJobsNorTheirSpend`, `TestALostUsersJobIsNotTheirSuccessors`, and `TestKnownTwoHistoriesGiveOneNumberToTwoProjects` for what is open.
