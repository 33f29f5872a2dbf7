# A waiting request outlasted its token

Scripts: `request-outlasts-its-expired-token`.

**Found by** a tester of sign-on.

**How it showed.** It stayed open for its whole wait, and was then refused.

**Cause.** Open requests were checked only when the catalog changed.

**Fix.** Each request has a timer for its token's expiry. A scan that is under way goes on, since it would otherwise be run twice.

**Test.** `TestARequestEndsWhenItsTokenExpires`.
