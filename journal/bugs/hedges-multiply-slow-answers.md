# A long answer on a slow line was fetched from one node after another

**Found by** a trial of the clients, in [the fix for hedging](hedge-goes-to-dead-node.md). A download of 10 seconds took 47, with
five URLs.

**Cause.** A node counted as silent until its whole reply was read. That had always cost one more copy, and hedging now went on to further
nodes.

**Fix.** No other node is asked while a reply's body has moved within 5 seconds, in Go and Python.

**Tests.** `TestAReplyThatIsArrivingIsNotHedged` and `test_a_reply_that_is_arriving_is_not_hedged`. **Cost.** A node that is paused in the
middle of a reply is passed over after 5 seconds, and not one.
