# A moved node could get no certificate for its new name

**Found by** a trial of leads in the tools. Every client refused it, while `renew` said "renewed".

**Cause.** A renewal had the old names, and a node would take no others.

**Fix.** `renew` adds the host of the `url` in the operator's folder, and a node takes a renewal that keeps its old names. If a node's own URL is still not covered, the command fails and says what to set. Taking the name from the status would have let any node get a certificate for any host.

**Test.** `TestAMovedNodeGetsACertificateForItsNewName`. It cost nothing.
