# The console paid twice after a reload, and showed an answer to the next user

**Found by** trials of 0.2.0. "Pay … instead" charged both jobs after a reload or another query. Back showed the last user's answer. A Run for other days cancelled a waiting job, and one
that was refused for a revoked token was charged at the next sign-in.

**Cause and fix.** The page kept these things in its memory alone. [The console's state](../console-state.md) has the fix, which was in place before this list was worked through.

**Test.** `TestTheForm`: `pays-once`, `replaces-after-*`, `keeps-a-job-on-other-days-or-when-told`, `sends-a-refused-run-only-when-told` and `leaves-nothing-behind-the-back-button`.
