# Three faults of intents

**Found by** a tester of job IDs, in the hour after [intents](../intents.md) were built.

| How it showed | Cause | Fix | Script in `test/known/mended` |
|---|---|---|---|
| A node that alone had lost the vault gave every self-chosen ID 503 while any other shard was down. Release 0.6.0 answered them. | Only that node could write the intent. | It writes and lists through the nodes of the job's home, as a leader ships through a peer. In a common outage each of those fails at once. | `node-without-the-vault-refuses-own-ids.py`, and with an allowance `node-without-the-vault-lets-an-id-pay-twice.py` |
| With an allowance and a store that took 1.1 s a call, one ID paid twice. | Any failure counted as an outage. | Only the node's own verdict of an outage does. | `slow-vault-lets-an-id-pay-twice.py` |
| A list showed a paid job as `unavailable`. | It preferred the intent of a try that had lost the ID. | An intent is listed only if the index has no job under its ID. | `list-shows-a-refused-try-in-place-of-the-paid-job.py` |

**Cost.** With an allowance, while a shard is down and the vault has just gone silent, a job with a self-chosen ID can wait 10 s, and not 2.
