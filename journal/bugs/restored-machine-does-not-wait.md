# A restored machine took the word of peers that could not know

**Found by** a trial of disks and upgrades, in [the wait after a boot](../rollback-or-reboot.md).

**How it showed.** A cap was sold again 0.3 seconds after a restored machine booted, in two ways. The peer that knew better was up, but its disk was not mounted yet. Or two
machines of five were restored together.

**Cause.** Any node's answer counted towards confirming a replica: also that of a node without the voter, and that of a replica which was itself unconfirmed.

**Fix.** An answer counts only if it is the voter's own. A first version also took that of a node whose mark file knew no other disk, but the marks can be on a late disk too. And a replica assumes that any
minority was restored with it, so of five it leaves one unconfirmed peer out of the count.

**Cost.** Two more boots wait four minutes: one beside a node whose disk is empty or was set aside, and one of two or more machines of five while a fifth is down.

**Test.** `TestANodeWithoutItsDiskVouchesForNobody`, `TestTwoRestoredMachinesOfFiveDoNotVouchForEachOther` and `TestAReinstalledMachineIsReplacedAfterTheWait`. Two tests that booted four
machines of five and expected no wait now boot one, and all five.
