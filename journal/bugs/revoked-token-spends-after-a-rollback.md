# A revoked token spent after a rollback

**Found by** a tester of rollbacks, on release 0.6.0.

**How it showed.** The vault failed the writes of one shard's record. A revocation, an access rule and an erasure were all confirmed meanwhile. The machines were then put back from a backup. The vault fenced the catalog but not the shard, and the revoked token bought an answer about the hidden column that counted the erased patient.

**Cause.** A command took a shard's word that it had logged the change, which an outage lets out unshipped.

**Fix.** [A change is confirmed only once each shard has shipped it](../salvage-with-a-vault.md#a-change-binds-once-each-shard-has-shipped-it).

**Cost.** Such a command gets 503 while any shard that it waits for can't write to the vault.

**Test.** `TestARevocationIsConfirmedOnlyOnceEveryShardHasShippedIt` in `test/restore`.
