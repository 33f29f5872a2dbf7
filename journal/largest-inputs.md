# Every route's largest input

## The problem

Seven requests that ended a node had been [mended one by one](bugs/requests-cost-more-than-admission-counts.md). Nobody had tried the rule itself: a request is admitted by what it really costs, and nothing that is stored ends a node at each start.

## The method

`test/limits` runs one real node with `memory_mib: 1024` and a vault. It reads the routes from the node's OpenAPI document, so a new route with a body fails it until that has a limit and a sound example.
From each body's JSON schema it makes one request for each field: the longest text, of a character that a refusal quotes as five; the longest list or map of short entries; or a large number.
All users send it at once, while the status and the metrics are polled. The node's peak of resident memory must stay under 1 GiB, also after a kill and a restart.

The suite's form has 6 users and a few fields. `-all` has 16 users, every field, and a vocabulary of 2 million concepts.

The collector would let garbage fill 768 MiB, so the test holds it to 512. No rows fill the cache in these tests, and a full one would take half of the node.

## What it found

[The bugs' page](bugs/largest-inputs-pass-a-nodes-memory.md) lists them. Most had one cause: a pool counts any take as at most a fifth of itself, so that nothing is refused for its size alone. Four large takes then run at once.

| Problem | Chosen | Lost |
|---|---|---|
| A plan's memory is not known beforehand. | Planning that has had 250 ms, by its own count of steps, needs one of a few further places. It starts again if it has to wait, so it holds nothing meanwhile. | The planner could report its bytes. That is exact for concept sets, but each other source of memory would need its own count. A lower limit on concept sets would refuse ordinary queries. |
| A schema's reply is up to 64 MiB, and took six copies to encode. | It is encoded straight to the socket, from the catalog's own values. | A reservation in each handler, which two had and three lacked. A turn for giants inside `Reserve` could wait for memory that its own waiters hold. |
| A refusal quotes a text of 32 MiB. | No text in a body may pass 256 KiB, and a message keeps its first and last 4 KiB. | A precision in each format, of which there are hundreds. Cutting the message alone would leave the 160 MB that it takes to build. |
| Schemas fill every node for good. | The node that proposes one applies it to a copy of its view, and weighs the result. | A limit on the number of datasets, whose sizes differ 10,000 times. A rule in the log can't depend on a node's size. |
| An upload takes six times its size. | Above a sixteenth of the node's memory it is refused, and large ones are dealt out in turn. | Dealing a day out in slices would allow more, but its commit needs as much again. |

A first form of the check on schemas applied the entry to the node's own view. A view appends in place, so that could have overwritten a dataset that another request had just created. It now clips the list first, and its test checks that.

## What it costs

- On a node of under 4 GiB, plans of over 250 ms run one at a time, and with 4 GiB two. A search of all concepts' names counts as such a plan, although it holds little.
- A new or updated schema is decoded once more. An export reads the catalog twice, since its header names a format that depends on it.
- A reply with over 128 KiB of schemas has no `Content-Length`.
- A node keeps only 8 to 16 MiB of recent entries. If those are fewer than 1,024, it compares only as many with a peer's to find a fork.

## What is left

| What | Why |
|---|---|
| **A commit's memory is not admitted.** One day of 7 million new patients took the node to 992 MiB, and three such days to 1,823. | It follows from the number of patients, which no request states. A refusal by that number would be a new [stop that depends on rows](stops-that-leak.md), and needs its own argument. No fix was tried. The sizing page allows such a node 125,000 patients with ten years of rows. |
| Stored counters of slices that are over a replica's share | Shrinking them is a fold, which [an export can't state](bugs/counters-of-slices-fill-every-replicas-memory.md). Not tried. |
| Each analyst may always have 100 jobs waiting at a shard. | They have at most 105 KiB of text and one further request, so about half a megabyte. Only an operator adds analysts. Without that floor, others' queues could refuse a newcomer's job that fits. |
| A start replays the catalog's whole log. | It now holds few of the entries at a time, but still takes time. A snapshot of the view would be a new format. Not tried. |
| Access rules, of up to 1 MiB each, are not weighed with the schemas, and a deleted dataset's schema stays in memory. | Both need a steward. Refusing a rule for want of memory could keep a column from being hidden. |
| Two nodes can each admit a schema that fits only alone. | The check is the proposer's, as for views. |
| The test has one node. | Forwarding, relays and a follower's catching up were not given these inputs. |
