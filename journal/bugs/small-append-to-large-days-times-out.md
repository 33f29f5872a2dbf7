# A small append to large days always timed out

Found by a trial of loading. One row on each of 64 wide days of 450,000 rows failed after a minute, with every node well.

**Cause.** The upload's time limit came from the size of its body, but the node rebuilds every stored day in that request.

**Fix.** As for [a slow line](slow-uplink-never-loads.md): the client waits while the node is alive. The same test shows it.
