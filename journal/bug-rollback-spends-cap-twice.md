# A rolled-back machine lets a cap be spent twice

**Found by** reasoning about [rollbacks](proven-rollback.md), and shown on real processes by a tester's checker of histories.

**How it shows.** One node of three is down while the others sell a day's whole cap. They die, and one is restored from a snapshot. It and the node that was down sell the cap again.

**Cause.** The snapshot takes the node's mark back with its data, and the only peer that knows better is away. A starting node waits for its peers only briefly.

**Open.** Marks and the peers' memory catch the rollback when a witness is up. No fix was tried for the rest. To the two nodes it looks like a reboot, after which they must serve.
A longer wait for peers after a boot would narrow the gap, at the cost of slower recovery, and was not built.

**Test.** `test/known/cases/rollback-spends-cap-twice.py`, which is expected to fail.
