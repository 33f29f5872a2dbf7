# A new user bears a lost user's spend (open)

**Found by** a trial of the operator's tools, as the rest of [a larger bug](healed-fork-gives-jobs-to-another-user.md).

**How it shows.** With no vault, a rollback makes the catalog forget bob, and eve is added before anybody notices. A shard still has his charge, and counts it against her limit.

**Cause.** A user's number in the ledger is their place among the users.

**Tried in 1a1d6f63, and undone.** Two histories part only while a replica is away. So while the catalog's leader missed a node, a new user's number was a hash of their name. Exports still counted their users, and only hash chains had that number. The script then said right.

A tester then added bob again, with every node up. He got his place, and not his hash, so his retry paid twice. That is worse than the bug, and adding a lost user again is the likelier thing to do.

**Left to try.** Hash every new user's name. That would give nearly every export a new format, and add four bytes to each record and message of a job. A user whom 0.4.0 had numbered would still get another number when added again.

**Test.** `test/known/cases/lost-users-number.py`, which is expected to fail.
