# One shard's outage of the vault kept holds on sound shards

**Found by** a tester of the new default allowance.

**How it showed.** The nodes of one shard lost their way to the vault just as a job across two shards was sent. Its hold stayed on the other shard, and kept out jobs that fitted.

**Cause.** An abort [binds only once it is shipped](../default-allowance.md#holds-in-an-outage), and no member of the home could ship.

**Fix.** A leader that has lacked the vault for 8 seconds asks the other nodes, and makes its group's calls through one that has it. The shard then runs as usual.

**Why that is safe.** No rule changes: nothing leaves until the same record has been swapped. A call that fails may have landed, as before. The group's leader could as well have been on that node, so even a wrong or old vault there is a case that the shipper already judges. A removed node can call nobody.

**Cost.** In a common outage, each node that leads a group asks every node for its report every 5 seconds.

**Limits.** It starts once every node is upgraded. Loads and stored answers take no detour, so the status stays unhealthy.

**Test.** `TestAShardWhoseNodesAllLoseTheVaultKeepsNoHoldsAndShipsThroughOthers`. In the finder's script, the hold now ends after 10 seconds.
