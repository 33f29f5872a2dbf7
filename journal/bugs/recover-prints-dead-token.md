# Of two recoveries at once, one printed a token that was never issued

**Found by** a trial of the operator's tools.

**Cause.** Both wrote the one file `recovery`, and took its disappearance for success.

**Fix.** Each file is named by its token's hash.

**Test.** `TestRecoveriesThatOverlapEachGetTheirToken`. It cost nothing.
