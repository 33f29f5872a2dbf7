# A revoked steward ended the report of an overspent day

**Found by** a trial of leads in the core, through a node that was cut off.

**Cause.** The acknowledgement only asked the nodes that answered. The catalog never saw it, so it checked no token and recorded nothing.

**Fix.** The report [is in the catalog](rollback-report-vanishes.md), and ending it is a change like any other, in the audit's log.

**Test.** `TestANodeWithNoWitnessTellsNothingFromItsCopy`, `TestALateAcknowledgementEndsNoNewerReport`.
