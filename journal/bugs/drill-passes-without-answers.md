# A drill passed on a vault that had lost its answers

**Found by** a tester of the vault.

**How it showed.** With the packs deleted, the drill passed and the status was healthy. A restore then lost the answers. A stray file among the packs failed every drill.

**Cause.** The drill read only the packs that it could list, and nothing compared them with the ledger.

**Fix.** The drill collects the answers that each replayed shard lists and has no seed for, and looks for each in the packs. An acknowledged loss is excused. It also reads the rows of the oldest checkpoint, which a charged job may need. The running cluster makes the same comparison: see [checking the vault](../checking-the-vault.md).

**Test.** `TestADrillFailsIfTheVaultLacksAnswersThatItsLedgerLists`, `TestACheckOfTheVaultCoversPinnedRowsAndReadsNothingTwice`.
