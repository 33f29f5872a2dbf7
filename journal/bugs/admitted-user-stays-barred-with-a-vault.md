# `user admit` let in an old token, or nobody

Scripts: `admit-accepts-a-token-from-before-the-revocation`, `admitted-user-stays-barred-with-a-vault`.

**Found by** a tester of sign-on.

**How it showed.** If the provider's clock was ahead, a revoked token worked again. With a vault, nodes went on refusing the admitted person.

**Cause.** The admission was timed by the node's clock. The bar that stands in for an unshipped revocation was lifted only while the user lacked the hash, and an admission gives the same hash back.

**Fix.** The admission is timed by the provider's clock, and comes after the newest token on record. A bar names its revocation, and ends once the node has that.

**Cost.** The command takes a second longer.

**Test.** `TestAnAdmissionAcceptsOnlyLaterTokensThoughTheProvidersClockIsAhead`, `TestABarEndsWithItsRevocation`.
