# Migrated data was less safe than new data

**Found by** a tester of upgrades. Each row is named for its script.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `stopped-load-gives-up-late-blocks` | Beginning a load of one lost day gave up all lost days, before the file was read. | That takes `--allow-fewer` now, and the refusal says what would go. | `TestKeptDaysAndLostDaysMigrateAndReachTheVault` |
| `small-file-gives-up-migrated-rows` | A file was compared with the counted rows of a lost day, and migrated rows were never counted. | A lost day with uncounted rows needs `--allow-fewer` or `--restore`. | `TestASmallFileGivesUpNoMigratedRowsThatAreAway` |
| `first-load-after-020-splits-patients` | Only a load by 0.3.0 made a dataset ask for `--id-form`. | A loaded dataset of 0.1 or 0.2 asks too. | `TestALoadedDatasetOfTheFirstReleasesTakesNoFormUnasked` |
| `upgrade-takes-md5-ids-for-uuids` | 32 digits with no hyphens were taken for a UUID, even where spellings don't fold. | They are one only where they fold. | `TestHashesOfTheThirdReleaseAreNoUUIDsUnlessIDsFold` |
| `lost-node-stops-loads-while-healthy` | A silent node kept the release from being raised, and the status said nothing. | The status names the node, and is not healthy. | `TestALostNodeThatHoldsUpAnUpgradeIsAProblem` |
| `erased-rows-stay-after-migration`, and `node-that-missed-many-loads-keeps-erased-rows` | The parcels of loads that the catalog had forgotten were taken for uploads that may yet commit. | The catalog keeps the IDs of forgotten loads. | `TestForgottenLoadsStillServePinsAndLaggingShards` |

**Limit.** No guard can try a load while its dataset has day blocks. So a load with `--allow-fewer` that later stops has still given up the lost days.

**Cost.** Eight bytes of memory for each load that a dataset ever had.
