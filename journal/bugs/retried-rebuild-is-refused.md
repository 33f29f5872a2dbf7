# The retry of a rebuild was refused, and the command began again for ever

**Found by** a tester of the vault. The retry of a rebuild that had been recorded was told that it had changed nothing. While a shard was down, the command therefore gave one new order after another.

**Cause.** The guard against late requests took the request's own change for somebody else's. A shard's restart had the same guard.

**Fix.** Both changes now carry their order's ID, and a retry that finds it gives up nothing more. A rebuild's retry only waits for the shards. A restart's succeeds unless the shard is frozen again, which takes a new order. Two tries of one restart draw different epochs, so each checks that the recorded one is its own before it founds anything.

**Test.** `TestALateRequestGivesUpNoSecondLoss`, which had expected that refusal. It now wants it for another order of the same age, and still counts the losses that were given up.
