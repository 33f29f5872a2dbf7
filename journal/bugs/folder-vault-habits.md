# A folder vault shut out its nodes, and kept empty folders and erased rows

**Found by** testers of the vault and of erasure.

**How it showed.** 
- A node that ran as another user than `ration init` could not read the vault.
- Each load left two empty folders for good.
- An erasure was complete while a crash's draft still had the erased rows.

**Cause.** Files and folders were made for their owner alone. A deletion left the parent. No listing showed the drafts.

**Fix.** New files and folders are open to whoever may write to the vault's own folder, and get its owner and group where that is allowed. A deletion takes an emptied folder with it, and a writer that loses its folder or its draft starts again. The drafts of rows are deleted when an erasure has been merged, and again once every node has confirmed it.

**Test.** `TestAFolderIsSharedWithAllWhoMayWriteToIt`, `TestAFolderGoesWithItsLastFileAndTakesNoWriteWithIt`, `TestAnErasureLeavesNoDraftInTheVault`.
