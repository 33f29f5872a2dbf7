# An upgrade from 0.1.0 forgot charges

**Found by:** a trial of the operator's tools.

**How it showed:** After an upgrade one node at a time, or after a crash, spend fell from 0.24 to 0.09 and five answers were gone, with status
healthy.

**Cause:** An entry of format 1 does not say whether its job fitted, so each replica decides that by the policy. The policy had been tuned since,
although a comment asked for a copy to be left. A new replica then queued jobs that 0.1.0 had charged.

**Fix:** `budget/format1.go` has the old policy, and only format 1 uses it.

**Test:** `TestFormat1DecidesAsItsWriterDid` compares 40,000 decisions with a digest that release 0.2.0's code gave. The tuned policy granted 23,977
of them, and the old one grants 23,521.

**Cost:** None at run time. The tuned policy was never released.
