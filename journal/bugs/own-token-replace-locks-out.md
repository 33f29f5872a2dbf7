# Replacing one's own token could lock the only operator out

**Found by** a trial of the clients, by pausing the catalog's majority during the command.

**Cause.** The client made the token, and dropped it with the error. The change committed later.

**Fix.** `AddToken` returns the token with any error after which it may be in force, and the command prints it. With no majority at the start, nothing is sent.

**Test.** `TestATokenThatMayBeInForceIsReturnedWithTheError`.
