# A disk that was lost in a migration barred loads for good

**Found by** a tester of upgrades. With one replica, a node lost its disk after the catalog had listed a migration's parcels, and before their checkpoint. The dataset never took a load or an erasure again.

**Cause.** The checkpoint needed the lost parcels. Only a load could give them up, and loads waited for the checkpoint.

**Fix.** Until that checkpoint the day blocks are kept, so lost parcels are made from them again. If they come out otherwise, a second entry replaces their list, and keepers derive their states afresh.
If blocks are lost too, the rule for [lost days](../migration.md#lost-days) applies as it does before the first entry. Giving the parcels up was rejected, since it would delete blocks that still have the rows.

**Cost.** The whole dataset is copied once more.

**Test.** `TestParcelsThatAreLostBeforeTheirCheckpointAreMadeAgain`.
