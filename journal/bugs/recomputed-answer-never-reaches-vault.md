# An answer that was computed again lost its seed without reaching the vault

**Found by** a tester of the vault.

**How it showed.** While writes of packs were slow, a restore computed an answer again. The next restore lost it.

**Cause.** `PutAgain` gave the vault a second, and succeeded whether or not it had taken the answer.

**Fix.** It succeeds only once the vault has the answer, so the ledger keeps the seed until then.

**Test.** `TestAnAnswerIsPutAgainOnlyOnceTheVaultHasIt`.
