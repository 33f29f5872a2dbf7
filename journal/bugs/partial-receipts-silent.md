# Partial receipts left a shard out without a word

**Found by** a trial of the operator's tools. With a shard down, `audit receipts --partial` printed 149 of 204 receipts and nothing else. `audit export --partial` said only "Saved".

**Cause.** Only the export's `absent` line said so, and the first command deletes its export.

**Fix.** Both name each absent shard on standard error. For that, `export --partial` reads its file once more.

**Test.** `TestAFrozenShardEndsNeitherRevocationsNorExportsOfOtherDays`.
