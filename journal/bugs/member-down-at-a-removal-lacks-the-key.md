# A member that was down at a removal could not open the vault

**Found by** a tester of the vault's new keys. The site was lost before that member came back. Its folder opened nothing, and it went on waiting for its disk after the restore.

**Cause.** The first new key was sealed only to the nodes that answered just then.

**Fix.** It is also sealed to each member whose certificate the process has ever seen. That can still miss one, so the steps for a lost site now run `ration vault admit` after any removal.

**Test.** `TestAMemberThatIsDownAtARemovalStillOpensTheVault`.
