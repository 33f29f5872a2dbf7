# One hung disk left another node's paid job without its answer

**Found by** a tester of failing disks.

**How it shows.** While one node's writes hung, a job on newly loaded days got 503 `finishing` through every node.

**Cause.** The catalog held its one mutex across a write, and a wait for a later version took that mutex before it looked at its deadline.

**Fix.** Writers have a lock of their own. The one that readers take is never held while the disk is used.

**Test.** `TestAWriteThatHangsHoldsUpNoReader`
