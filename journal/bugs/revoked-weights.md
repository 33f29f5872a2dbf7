# Revoked analysts' weights made an equal share the whole cap

**Found by:** a trial of the ledger and scheduler.

**How it showed:** After ten interns with a weight of 0.1 were revoked, an equal share was the whole cap, and four jobs spent days that were 0.004%
unlocked.

**Cause:** The total weight takes the number of weights from the number of live analysts, and adds every weight. But the weights of the revoked were
still among them.

**Fix:** The shards are given only the weights of users who count as analysts. The catalog keeps the others, for when they get a token again.

**Test:** `TestOnlyLiveAnalystsWeighOnAShare`.

**Cost:** None. Changing the sum itself would have changed how older entries are applied.
