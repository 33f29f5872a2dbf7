# Python gave up after three minutes, and not 30 seconds

**Found by** a trial of the clients. All three nodes were paused.

**Cause.** The clock started only once every node had failed, and was read only after every node had failed again, at 60 seconds each.

**Fix.** The clock starts with the call, and silent nodes are asked side by side. No attempt starts after the time is up, unless a node has
yet to be asked. One that is under way may finish, so the case takes 63 seconds.

**Test.** `test_silent_nodes_cost_one_attempts_time_and_not_one_each`, on a clock of its own.
