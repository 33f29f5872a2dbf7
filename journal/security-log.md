# The security log

## The problem

A security review tried to select one patient's rows, was refused, and found no trace of it. Nor did a PostgreSQL login leave one. The ledger records only jobs that reach
a shard, with no address, and the nodes' own logs hold no SQL on purpose, since operators and log services read those. The arguments below were written before the code.

## Where events go

| Option | Verdict |
|---|---|
| The ledger or the catalog | Replicated, but a stranger could then make the cluster sync and grow for good, and a refusal would need a majority. |
| Standard error | Its readers are operators, who may not see queries. No auditor could export it. |
| A copy on a second node, or in the vault | It would outlast a disk. It also doubles the places that hold what analysts typed, and needs its own repair. Not built. |
| **Files of JSON lines on each node, which an export merges** | Chosen. Any log shipper can follow them too. |

A request only appends to a queue in memory. One goroutine writes that out within about 20 ms, and syncs at most once a second.
So a killed process loses about 20 ms of events, a power cut about a second, and a lost disk all that was not exported. A `start` with no `stop` before it shows the first two.
A full or hung disk stops no request: the events are counted, and the count is written later.

## Floods

An attacker has two aims: to push old events out, and to hide one request among many.

- Each user has a budget of bytes for reads, and another for the rest, in separate files. So no flood of reads displaces a refusal. All strangers share one budget, and each user's dead tokens another.
- A budget holds a sixteenth of its files' room, and gains a seventh of it a day. So one user needs over six days to push out another's events, and has been reported each minute of those.
  Sixteen users together can do it at once, and a restart refills the budgets. Both are reported too.
- Events beyond it are counted by kind, code and address. So a hidden attempt still shows as one `protected_column`, without its SQL. The first count is written at once.

## What it may hold

- **No token.** It takes no header but `X-Forwarded-For`, no query string, no body but SQL, and no user name that a stranger claims. People paste tokens into the wrong field, so all text is also searched for both forms of token.
- **Nothing from the rows.** It takes no answer and no error's message, which may quote a loaded row. It leaves out the parts of a load, whose number follows its rows. It has no durations.
- **What an analyst typed,** whole. That may be a patient's ID, and who was looked for is just what an inquiry needs. So only auditors can export it.

**An erasure does not rewrite it.** The cluster gets only keyed hashes of the IDs, and could not find every spelling in free text. And a steward who could erase from it could hide an attempt.
An ID in it shows that somebody typed that ID, and not that the patient has rows: the refusal is the same either way. Masking every literal was the other option, and would leave
`WHERE patient_id = ?`, from which nobody can tell the patient. Events end by age, which an operator sets, and that bounds how long an erased patient's ID can stay.

Rewriting was weighed again for 0.7.0, and not built. Each node could hash the literals in its log, and mask those that an erasure names. But the log would then depend on the list of erased patients, where now it depends on nothing about patients.
An analyst could type a thousand IDs, and an auditor would see which of those people had opted out. Masking at the time of writing has no such leak, but ends the inquiries that the log is for.

## What it costs

Three nodes with a vault in a folder answered 302 of the cheapest jobs a second, under the real cap, on a busy machine. In a profile of 15 s of one node, noting events took 2 of 598 samples, and writing them 9.
So the log takes about 2% of the processor for such a job, and a fifth of that is on its path. `BenchmarkAJobsEvent` gives 1 µs to note an event and 9 µs in all, with warm caches.
An event took 245 bytes. The export had all 6,044 jobs, and took 0.3 s.
