# With one node dead and one paused, a job hung for a minute

**Found by** a trial of the clients. Of 25 commands, up to 14 took 60 seconds and up to 8 failed, while three nodes were well.

**Cause.** The Go client asked one second node once, and a new client always chose the first URL.

**Fix.** When a node falls silent the other nodes are asked as a cluster of their own, with the usual retries. If one of them is silent too
the same happens again, after twice as long, so a slow job gets only a few copies.

**Test.** `TestAJobIsAnsweredWhileItsFirstCopyStillHangs`. On a cluster, all 25 commands are now answered in about a second.
