# Two hung nodes ended a load

Found by a trial of loading. With two of five nodes stopped, most loads failed with "no node answered", and never asked the other three.

**Cause.** A call gave up a fixed time after its first failure, and one silent node could use all of that. A commit waited five minutes for one node.

**Fix.** A call that has met only silence goes on until it has asked every node. A step of a load leaves a node after 15 seconds of
[silence](slow-uplink-never-loads.md). `TestACommitPassesTwoHungNodes` shows it. Shortening the wait alone was tried first, and 8 of 10 loads still failed.

**Cost.** If every node in a long list is silent, a call fails later than `RetryFor`.
