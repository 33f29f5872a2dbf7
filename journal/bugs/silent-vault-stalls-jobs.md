# A silent vault stalled jobs for 36 seconds, in spite of an allowance

**Found by** a tester of the operator's tools, who paused a MinIO. The manual says about 9 seconds.

**Cause.** A leader used its allowance only once a call had returned a failure. A swap is given up after 5 s, but is followed by a reading in the same call, and a reading has 30 s. The node's own check had failed long before, but only a new leader heeded that.

**Fix.** Any leader heeds it once its own call is overdue. It must still have shown that its log is no backup. Shorter readings would have ended [the use of slow vaults](../slow-vaults.md).

**Cost.** A store that suddenly takes over four seconds for a call now lets the allowance be used, until that call ends.

**Tests.** `TestALeaderWhoseCallHangsHeedsItsNodesCheck`, and `test/known/mended/silent-vault-stalls-jobs-for-35-seconds.py`.
