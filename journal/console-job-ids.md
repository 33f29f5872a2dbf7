# The console's job IDs follow from the question

## The problem

A job had a random ID that only its tab knew. To pay once, the tab kept a list of open jobs, links carried their IDs and digests to other nodes, Run cancelled
whatever might be on its way, and every edit read the analyst's whole history. Each of those rules had caused a bug, and a typed URL still paid twice.

## The choice

A question's jobs are `console-HASH-1`, `-2` and so on, where the hash is of the query's words and the days that pay. A new job takes the first ID that the ledger lacks.
A copy that is still on its way has that same ID, so the ledger lets one of them pay. The job before it is the only one that can be waiting or answered unseen.
The list of open jobs, the digests and the IDs in links are gone. Links still carry cancellations.

Other programs' jobs have other IDs, so the API now lists the jobs that wait for some exact days. It needs only those days' home, which the job needs anyway.
So Run can refuse when that list fails, and an outage of another shard stops nothing.

Not taken: a hash of the whole request, since a retyped form seldom has the same spelling and cost.

## What it costs

- A tab cannot know that another has shown an answer. So the first time that it is asked a question that was answered before, and is not free, it offers the old answer.
- A new tab reads each earlier job of the question once.
- While a shard is away nobody can say that an ID is free. The price says so, and Run uses the ID: the ledger then gives an earlier job's answer, or refuses, and never charges twice.
- A proxy's log has the hash of a question, which can be checked against a guess.
