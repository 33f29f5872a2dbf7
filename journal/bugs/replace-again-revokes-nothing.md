# `replace` got 200 and left a token alive

**Found by** the check of a record of requests against the promises. A script set a fixed token twice, and another had been issued in between.

**Cause.** The change was named by its hash, so its first outcome was replayed for ever. Refusals were too, and so was the success of a token that had since been revoked.

**Fix.** A request whose token has been issued before succeeds only if all that it asks for is so now. Otherwise it is refused.

**Test.** `TestARepeatedTokenSucceedsOnlyWhileItsRequestHolds`.
