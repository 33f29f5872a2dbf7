# A test's port was "already in use" just after it was found free

**Found by** the author of the lasting faults, in 2 of about 20 runs of four tests in parallel. Run alone, the test passed 39 times.

**Cause.** The search for free ports listens on each and closes it. If another test starts a node at that moment, the new process has a copy of
the listener until it runs its program. I inferred this from the failure's time, 1 ms into the test, and from its needing tests beside it.

**Fix.** Ports are probed, and a spare node's are given up, under `syscall.ForkLock`.

**Also.** The blocks of 128 ports had left the benchmark of 200 nodes with no room. A cluster that large now takes its ports from the start of the range.
