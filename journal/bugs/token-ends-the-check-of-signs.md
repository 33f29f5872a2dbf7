# A token could end the check of IDs' signs for every sender

**Found by** a tester of loads, by reading.

**How it showed.** While no sign was recorded, a source's token loaded a file with both, under `--trust-ids`. Another sender could then change its spelling, and half of its patients became new ones. An erasure that listed both spellings of one person did the same.

**Cause.** Any trusted file could record both signs.

**Fix.** Only a steward's load can. A token's file still loads, and records neither. The nodes refuse a token that asks for more.

**Cost.** A token whose IDs have the second sign needs the flag until a steward has loaded one such file.

**Tests.** `TestATokenTrustsASecondSignOnlyInItsFile` and `TestErasingBothSpellingsLeavesTheCheckOfSigns`.
