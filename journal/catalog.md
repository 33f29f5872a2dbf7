# The catalog: a log on every node

**Problem.** A job may depend on no Raft group but those of its own blocks, yet every job needs a user, a schema and block versions.
And a script that adds a user or loads a day expects to use it at once, through any node.

**Shape.** The catalog's group decides an append-only log. Every node keeps the log and folds it into an immutable View. Committed entries
are facts, so a node may take them from any peer, in any order of arrival. Making all 200 nodes Raft learners would have been less code,
but learners hear only from a leader: with the group down, a node with an empty disk could never catch up, and a revocation could not spread.
That option was not built.

## Making a change visible

Measured with 600 users added one after another through one of 200 processes, on a 32-core machine that other work kept at a load
of 45 to 95. So only the ratio means much.

| Design | Median | p99 |
|---|---|---|
| Announce every change to all nodes, and wait (up to commit `5cc7798`) | 37 ms | 102 ms |
| New users: wait for the group's members only, and tell the rest twice a second (commit `23e4f13`) | 5.1 ms | 43 ms |

I had guessed that 199 small calls would cost a few milliseconds. Waking 199 processes costs far more than the messages. The second design is
safe because a miss is detectable: a node that doesn't know a token asks the members before it says 401. A revocation, a reload or a policy
change leaves no such miss, so those still wait for every node that is up.

A one-day load waits for everyone, and took 293 ms (p99 709 ms) over 1,100 loads, at a load average of up to 200. In a profile of a
bystander, half the time was the block store's round of maintenance, and the catalog did not show.

**A hole found by reading the transport.** Peers take a node to be down until a ping succeeds, up to 500 ms after it is back. An
announcement in that window skipped a node that was already serving. Now a node asks its peers before every request for one second after a start or
a pause. `TestANodeThatWasAwayRefusesARevokedTokenAtOnce` covers a node that was paused, and one that was killed, during a revocation.

## How long a revoked token lives

A node that hears nothing cannot tell "the catalog is down" (promise 5 says run jobs) from "I am cut off, and a token was revoked" (stop).

| Option | Why not |
|---|---|
| **No bound but the partition's length and the token's expiry** | Chosen. It alone keeps promise 5. |
| A short lease from the catalog | Jobs would stop seconds after the catalog does. |
| Stop when no peer answers | Two nodes cut off together would vouch for each other for ever. |
| Stop without a majority of all nodes | Three nodes of 200 can be a shard's majority, and promise 5 says that they run. |
| Pass on the age of the leader's last word, and stop at a day | The first default, and still a setting. After a day without the catalog it stopped every job on healthy shards. |

A review reversed the choice. The day's bound broke a promise for every analyst. What it prevented was a revoked analyst getting noisy, charged
answers, and only while a shard's majority is cut off from every node that knows. The caps hold either way.

Ages travel, not times, so clocks need not agree. The age counts from when the request was sent: otherwise two nodes polling each other would
shave a network delay off it each time, and stay young. "Never confirmed" is an infinite age, so the rule that an emptied node catches up
before it answers needed no code of its own.

## Memory

Views share their growing parts, so 10,000 additions are not quadratic. The surprise was elsewhere: a heap profile showed 5.6 MB on every node
in compiled regular expressions, from a user-name pattern that repeated a Unicode class `{0,127}` times. It is a length check now.

After a burst of 500 jobs/s, three idle nodes stayed at 210 to 272 MiB, since the runtime keeps what its last target allowed. Returning memory after
ten quiet seconds brought them to 92 to 105 MiB, from 43 when fresh. With 200 nodes, 10,000 users and 1,100 loads, and before both fixes, the median node
had 96 MB and the largest 135 MB. That run takes eight minutes, and was not repeated afterwards.
