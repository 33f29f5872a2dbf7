# A rollback put back what the vault never had

**Found by** a tester of rollbacks, on release 0.6.0.

**How it showed.** With no allowance, two nodes of three logged a charge just as the vault failed, so its job got 503. One of them was rolled back, and a second job bought the whole cap. When the other node returned, the first job was answered too.
In the same way, a dataset whose creation had got 503 made the catalog close a later, confirmed one for good.

**Cause.** Salvage took every committed entry of a kept state for one that had been acted on. With a vault, only shipped ones are.

**Fix.** [Salvage drops what could not have left before it was shipped](../salvage-with-a-vault.md). That includes a charge above the ceilings of an allowance, which had the same fault.

**Cost.** Each note in a group's log has one more number, which older releases ignore. A kept state stays until its shard can write to the vault.

**Tests.** `TestWhatTheVaultNeverHadIsNotPutBack` in `test/restore`. `TestAChargeThatTheVaultHasLostIsPutBack` checks the other side.
