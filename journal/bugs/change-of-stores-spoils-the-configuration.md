# A change of stores spoiled `vault.yaml`

**Found by** a tester of the vault.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `refused-change-of-stores-overwrites-keys` | A refused replacement left the present store's keys overwritten. | The command wrote the new keys first, since the nodes need them to try the store. | They go in `vault-offer.yaml` until the change has succeeded. |
| `restore-overwrites-the-operators-store-urls` | During a restore, the nodes put old URLs over the operator's, and lost the vault. | The cluster's folder got the URLs without `as_of`, so they looked older than the catalog's. | The reply to a change has that version, and the command writes it. A vault that has only grown needs none, which covers folders that 0.6.0 wrote. |

**Tests.** `TestOnlyAChangeOfStoresThatSucceedsReachesTheClustersFolder`, `TestAVaultFileKeepsItsOwnURLsOfStoresThatWereOnlyAdded`.

**Cost.** If a store was *replaced* under 0.6.0, the operator must repeat `ration vault stores --dir` once.
