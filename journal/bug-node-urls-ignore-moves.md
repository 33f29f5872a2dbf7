# The console linked to addresses that nodes had left

**Found by** the tester of the operator's tools, after `ration up --port` and after moving a node.

**Cause.** `GET /v1/node-urls` read the catalog, which has only a node's first address.

**Fix.** A node whose address `peers` overrides is asked for its URL, once. Leaving such nodes out would have been less code, but `peers` is also how proxies between nodes are set.

**Cost.** While such a node has never answered, the list waits for it as the status does.

**Test.** `TestTheDemoAnswersAndItsClusterRestarts`.
