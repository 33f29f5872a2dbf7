# Hung reads of answers cost a thread each

**Found by** a tester of failing disks.

**How it shows.** Reads of one node's answers hung. Each fetch got its answer from a peer and left a thread behind, until Go ended the process. The status said healthy.

**Cause.** Nothing bounded or timed those reads.

**Fix.** At most 128 are under way, and the rest wait without a thread for as long as their callers do. One that lasts 30 seconds is a fault in the status.

**Test.** `TestReadsThatHangAreBoundedAndAFault`
