# One ID paid for two requests, though both shards reached the vault

**Found by** a tester of the core, and listed as a known issue since. The case of the index was found by reading.

**How it showed.** An analyst sent one self-chosen ID for different days to two shards that were never up together. Both charged it, and `GET` found only one. By reading, an index that was restored or rolled back without the claim allowed the same.

**Cause.** A shard that could reach neither the index nor the other home had to go ahead. The proof of that left out the vault, which both sides need.

**Fix.** [Every shard ships the claim, or the vault has an intent](../intents.md). The second request gets 503 until the first one's shard is back, and then 409. An index now also learns its IDs from the homes, until the vault has them.

**Tests.** `test/known/mended/id-names-two-requests-beside-a-vault.py`, `internal/ledger/leader/intents_test.go` and the model of the same name. The simulation no longer excuses a shared ID if its tries had the vault.
