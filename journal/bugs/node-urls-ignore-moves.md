# The console linked to addresses that nodes had left

**Found by** a trial of the operator's tools, after `ration up --port` and after moving a node.

**Cause.** `GET /v1/node-urls` read the catalog, which has only a node's first address.

**Fix.** A node is asked for its URL, once after it has come up. At first only one whose address `peers` overrides was, which missed a change of `url` alone. Leaving moved nodes out would have been less code, but `peers` is also how proxies between nodes are set.

**Cost.** While a moved node has never answered, the list waits for it as the status does.

**Test.** `TestTheDemoAnswersAndItsClusterRestarts` and `TestTheListOfURLsFollowsANodesConfiguration`.
