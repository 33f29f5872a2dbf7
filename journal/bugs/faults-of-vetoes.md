# Four faults of the first vetoes

**Found by** a tester of [vetoes](../vetoes.md), before they were released. The first three have scripts in `test/known/mended`.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `vault-that-goes-back-loses-a-veto` | A copy from 20 seconds earlier replaced the vault. Answers worth 1.625 were released on a cap of 1. | The home had never seen the veto, so its record seemed current. | A leader with an old unshipped charge first asks its holders. That costs one round trip after an outage, or a few seconds if a holder is down. |
| `void-slice-stays-against-the-limit` | A voided job was then refused for its analyst's limit. | The slice was left in their account, in case that had been folded. The argument called that harmless. | The count of ranges shows whether it was. |
| `voided-query-cannot-be-cancelled` | A PostgreSQL query ignored its cancellation, and paid later. | A session that had heard `finishing` took the job for paid for ever. | It does only until the job waits again, and accepts no invitation for a cancelled query. |

`TestAHomeAsksForTheVetoesThatItsVaultHasLost` and `TestAVoidSliceLeavesItsAnalystsAccount` also cover the first two.

The entry that heeds a veto also had no bound. With 4,500 requests of 64 kB that reused one unshipped draw, it outgrew a message, and stopped its shard. It now reopens 16 MiB of such jobs, and refuses the others at no cost.
`TestAnEntryOfVetoesStaysSmallHoweverManyJobsHaveReusedTheDraw` shows that.

Two of 2,000 seeds of `TestVetoSeeds` left a restored job unfinished. By their traces, the simulation had dropped its rows by a pin that was not shipped, which real nodes never do with a vault.
