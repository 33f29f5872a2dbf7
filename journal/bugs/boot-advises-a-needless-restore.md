# After a power cut, the status advised a restore that was not needed

**Found by** `test/together`, once it ran the default settings. For a moment after a zone or a site had booted, the status named `ration restore`.

**Cause.** The advice rested on one replica, which lacked some of the vault's entries and had yet to hear from a leader.

**Fix.** The status says nothing of that while the group has a leader. It names the command only once every member's node has reported, and none has those entries.

**Test.** `TestABootedNodeAdvisesARestoreOnlyIfNoMemberHasTheVaultsEntries`.
