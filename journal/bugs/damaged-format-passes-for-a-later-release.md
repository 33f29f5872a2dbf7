# One damaged bit passed for a later release

**Found by** a tester of the vault's new keys. With one bit flipped in the format number of `keys`, no node mended the file, and after a restart none could write to the vault.

**Cause.** The number was believed before the file was authenticated. That held for every file in the vault.

**Fix.** The number is part of what is authenticated. So a file that opens under a known number, in place of its own, is damaged.

**Test.** `TestAFileOpensOnlyWholeAndUnderItsOwnName`.
