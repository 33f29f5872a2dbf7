# Saving a weight removed a newer limit

**Found by** a trial of the clients. A limit of 0 was set while a steward's page was open. Saving that analyst's weight removed it, and the analyst spent.

**Cause.** Save sent both fields, from a policy that was read once.

**Fix.** Save sends only the fields that were typed in, and nothing if one of those has changed since it was shown. Refresh reads the policy too. A save and an unlock carry
`change` and `seen`, so a late copy undoes nothing, and a lost reply is reported as unknown. It costs two more reads.

**Test.** `TestTheStewardsForms`.
