# Renewing from an old folder took a moved node's name away

**Found by** a trial of the operator's tools. A node was moved and renewed. A later renewal, from a copy of the folder made before the move, reported a failure, but the node served its certificate and clients could no longer reach it.

**Cause.** A node checked a renewal's names against its installed file, and not against the renewal in use.

**Fix.** A node keeps a certificate that names the host of its `url` in preference to a later one that doesn't. The command shows the end of the one that is served.

Having the command send no such renewal would have left a node whose `url` never was in its certificate with no renewals at all.

**Test.** `TestAMovedNodeGetsACertificateForItsNewName`.
