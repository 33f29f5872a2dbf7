# R gave up a slow job, and blamed another node's certificate

**Found by** a tester of the clients. The job was then charged.

**Cause.** R left the trusted node after two seconds, and then counted it as one that could not be reached.

**Fix.** A node that took the job, or held the connection for two seconds, is only silent. A bad certificate ends the call at once only if no node is.

**Test.** `TestAnUntrustedNodeDoesNotEndASlowJob`, which the command and Python passed already.
