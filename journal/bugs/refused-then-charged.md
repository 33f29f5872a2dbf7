# A job that was reported as refused was charged afterwards

**Found by** a trial of the clients. A script asked for a day that was not loaded yet. Its first copy lay at a paused node, and a second
node refused the other. The day was loaded, the node woke, and the job was charged under an ID that the analyst never saw.

**Cause.** Every client took any 4xx for the job's verdict. But a node that refuses a request before it reaches the ledger knows nothing of
the job's other copies.

**Fix.** One rule in Go, Python, R and the command. A refusal is final if the ledger logged it, which the reply shows by naming the job or
by `id_reused`. It is also final if every copy that the call sent has had one. Anything else is an unknown outcome, reported with the ID. A
refusal waits 3 seconds for the other copies' replies, so a node that was only slow doesn't turn a typing mistake into a doubt. A busy node
that failed to pass a job on has left a copy too, so its own refusal has the state `unavailable`.

Settling the doubt with a `DELETE` was rejected. It would use up an ID that a script polls with, and could cancel the job of an earlier
call.

**Test.** `TestNoClientDeniesAChargeThatMayCome` runs one table of replies and faults against all four clients, and 39 of its 64 rows failed
before. `TestAJobThatMayBeChargedIsNotCalledRefused` covers the node.

**Cost.** After a lost reply, a 429 or a 503, an ordinary refusal such as a fault in the SQL comes as an unknown outcome, with the same code
and words. **Left.** A call knows only its own copies: "refused" and "never sent" say nothing of an earlier call with the same ID.
