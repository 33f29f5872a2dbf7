# A restore held a whole shard in memory

**Found by** a tester of the vault.

**How it showed.** `ration restore` ran out of memory on a machine that ran the shard with ease.

**Cause.** Its plan replayed each shard into a store in memory.

**Fix.** A ledger of over 32 MiB is replayed in a temporary folder that only its user can read, and that is deleted afterwards.

**Cost.** A command that is killed leaves that folder, with the ledger in plain form.

**Test.** `TestALargeRehearsalIsOnDiskAndLeavesNothing`.
