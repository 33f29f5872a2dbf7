# Time to health after a restart

## The problem

With 11 million stored jobs a restarted node served within seconds, and was healthy after 133 s. Health waited for the first reading
of the whole ledger, so a rolling restart took longer with every year.

That wait had a reason. Old records are otherwise read only to rebuild another replica, which is the worst moment to find damage.

## Options

| Option | Verdict |
|---|---|
| Read faster | The reading rests three quarters of the time, so at best four times sooner, and still growing |
| Remember what was checked before the restart | Damage done while the node was down is the very case |
| Don't wait at all | A small cluster would lose a guarantee that costs it milliseconds |
| **Wait for 3 s at most, and report the rest** | Kept |

A node shows `checking` in the status until it has read its ledger and its answers once. Damage that it finds later is handled as the
daily reading's is. The fault test waits for that flag before it harms another disk, so it is as strict as before. The price is that an
operator who erases a second disk just after a restart has to look at the flag too.

Nothing else at the start reads history. The answer store reads only what its index had not flushed, and compares sums with its peers.
The check for later formats reads the Raft log, which is bounded, and both ends of each block.

## Result

Three real processes and 11.2 million jobs on empty days, from `bench/history`'s fill at 20,000 jobs a second. The machine's load
average was about 50. The data was in a tmpfs, for lack of disk, so these are the times of a warm page cache.

| Killed and started | Serving | Healthy | Done checking |
|---|---|---|---|
| The leader | 1.6 s | 3.1 s | |
| All three | 2.1 s | 3.1 s | |
| All three again | 1.9 s | 3.0 s | 133 s |

Each node then had 3.2 GB of ledger and 5.7 GB of answers, and at most 550 MB of memory when the cluster became healthy. The answer
stores had compared themselves by 2.1 s, so the last second was the wait for the reading.
