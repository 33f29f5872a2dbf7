# An update that had failed took effect over a later one

**Found by** a tester of outages of the vault.

**How it showed.** In an outage, an update with a wrong lookup got 503. The steward sent the right file, which equalled the present schema, and was told that all was well. The wrong lookup took effect when the vault was back.

**Cause.** The file was compared with the node's view, which lacks what waits for the vault.

**Fix.** An update that changes nothing is confirmed only once the vault has the whole log, and the schema is still the same.

**Limit.** It still logs nothing, so it does not fence an earlier update that is delayed on its way to a node.

**Test.** `TestAnUpdateThatChangesNothingIsNotConfirmedOverOneThatWaitsForTheVault`.
