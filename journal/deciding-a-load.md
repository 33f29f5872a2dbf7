# The catalog alone decides a load, once

Eight bugs had one cause: nodes and clients drew their own conclusions about a load, from copies of the catalog that were behind, or from what they could reach.

- **A no is a catalog outcome too.** A node that finds a load incomplete proposes that refusal under the ID of the load's commit. The catalog keeps the first
  outcome of an ID, so the node gets back either the earlier yes, or a no that a late commit can't overturn.
- **The client trusts only those outcomes.** It takes a new ticket only after a no. Anything else is an unknown outcome, reported with the ID.
- **Every load names what it was made against:** the catalog's version at its beginning, and the hash of the dataset's loads up to there.
- **The commit names a hash of each block,** and no node uses a copy with another.

| Set aside | Why |
|---|---|
| Ask a majority before refusing | A commit that waits in a frozen node can still arrive afterwards. |
| A separate request to give a load up | Programs that use the API would still have read a refusal as final. |
| Put each block's hash in its name | Every scan call would carry 8 more bytes for each day. |

**Cost.** A commit that was refused can't be mended by uploading the missing day: the load begins again. A refusal needs the catalog's majority. The catalog
takes 16 bytes for each day of each load, and a node hashes each file once in its life as a process. Loads of earlier releases have no hashes, so copies of theirs that differ stay so until the day is loaded again.
