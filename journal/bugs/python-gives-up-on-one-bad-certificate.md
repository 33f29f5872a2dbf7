# Python gave up on a slow job for one untrusted node

**Found by** a trial of the clients. With one such node of three, every job of over 3 seconds raised an error that blamed `RATION_CA`, and was charged.

**Cause.** The client counted failures, and not nodes. While the others worked, it asked the untrusted one again and again.

**Fix.** It gives up only when no node is still at work. If another node is silent, that error now waits for its timeout.

**Test.** `test_an_untrusted_node_does_not_end_a_slow_job`.
