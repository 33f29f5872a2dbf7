# A healing catalog let a revoked user back in

**Found by** a trial of the operator's tools. A lost `token --replace` was repeated over a later `revoke`.

**Cause.** Every lost revocation was committed again, with its new token.

**Fix.** It is left out if the surviving history has revoked, replaced or added that user since the fork.

**Test.** `TestALostReplacementOfTokensDoesNotUndoALaterRevocation`. A repeated revocation still ends a token that was merely added since, which errs on the safe side.
