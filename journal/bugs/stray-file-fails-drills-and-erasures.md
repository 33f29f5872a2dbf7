# A stray file in the vault kept every erasure from completing

**Found by** a tester of the operator's tools.

**How it showed.** With a `.DS_Store` among the rows, the erasure's status said for good that the vault had old files.

**Cause.** Every name counted as rows, and the cleaner deleted only those that it could parse.

**Fix.** Only a name with a hash counts as rows.

**Test.** `TestAStrayFileInTheVaultHoldsUpNoErasure`.
