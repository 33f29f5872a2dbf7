# A vault that grew lost answers, or stopped for good

**Found by** a tester of the vault. [growing-a-vault.md](../growing-a-vault.md) has the design.

| Script | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `growth-leaves-answers-on-one-store` | The first store was emptied just after the growth. The status became healthy, and a restore lacked released answers. | Each new store was called sound after a comparison with the other new one. | A new store is `joining` until it was compared with a store that has everything. If none is left, the nodes write all files again. | `TestANewStoreIsJoiningUntilItHasTheLastFilesOfTheFirst`, `TestAVaultThatLosesItsFirstStoreWhileItGrowsIsFilledFromTheNodes` |
| `new-store-that-fails-in-growth-blocks-the-vault` | One new store failed in the pause. No job, replacement or restore worked again. | Both had to get the records before either counted. | Each counts by itself. That also frees a vault which 0.6.0 left so. | `TestGrowthGoesOnWithoutANewStoreThatFails` |
| None; found while mending those | If both new stores failed while they were filled, no node could start, and neither could be replaced. | Only they could show that the first store was still the vault. | The first store has a note of that. | `TestTheFirstStoreServesAndRestoresIfBothNewOnesFailWhileTheyAreFilled` |

**Cost.** The new stores are sound about 2 seconds later. The pause of jobs is the same, and 2 seconds longer if one new store is silent.
