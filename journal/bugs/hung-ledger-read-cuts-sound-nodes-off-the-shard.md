# One hung read on a leader cut other nodes off its shard

**Found by** a tester of failing disks.

**How it shows.** The other replicas elected a leader, but nodes with no replica replied `no_majority` for as long as the disk hung.

**Cause.** The read was on the group's goroutine, so the old leader never stepped down. Its node answered pings and took the group's messages, and nobody looked for a successor.

**Fix.** The ticks watch each group's goroutine. After 3 seconds without a turn, the router says that it does not lead, so that its clients and its own node search. It leads again if the goroutine returns in the same term. After 30 seconds the status calls the node slow. Routing is only a hint, so nothing here can make a group decide wrongly, and the messages are those of 0.4.0.

At first the node stayed ready, so nothing replaced it. After 30 seconds `/readyz` now fails too: see `TestANodeSaysForHowLongOneOfItsReplicasHangs`.

**Test.** `TestALeaderWhoseGoroutineHangsSendsItsClientsOn`
