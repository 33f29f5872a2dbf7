# What HTTP costs a job, and how a client gets past a silent node

## The problem

The ledger alone should hold 50,000 jobs a second on 16 cores that also run the load. That leaves 320 µs of CPU for a
job in all, so HTTP at both ends matters. `BenchmarkSubmit` in `internal/api` sends jobs from the Go client over loopback
to the real API with a job service that answers at once, and reports the CPU of both ends and the kernel.

    go test ./internal/api -run '^$' -bench Submit -cpu 4

Figures are from four cores of a shared 32-core AMD EPYC at a load average of about 30, so they are noisy. The two
designs ran alternately, three times each.

| Client | CPU a job, µs | With `GOGC=800` | Allocations |
|---|---|---|---|
| `http.Transport` (c91222d) | 149, 141, 151 | 119, 107, 111 | 122 |
| The caller's own connection (e3da5e0) | 97, 107, 79 | 79, 76, 79 | 81 |

An earlier run of the first design alone gave 117 to 122 µs, which shows the size of the noise.

## What the profile said

JSON and authentication are the usual suspects, and were not the cost. With `http.Transport` the whole
handler, token hash and JSON included, was 9% of the samples, and decoding 5%. System calls were 26%. The Transport's
read and write goroutines were 31% (their system calls included), before counting the scheduler's work to hand each
request to one and take its reply from the other. So the decoder stayed `encoding/json`, and the client changed.

A job's caller now takes a pooled connection, writes the request in one call, and parses the reply with
`http.ReadResponse`. The danger in owning a pool is giving one request another's reply, so a connection goes back only
after its whole reply was read and its context did not end. The test for that found a different fault: a dial sees a
deadline pass just before the context does, so a caller's short deadline got a healthy node shunned.

Other calls stay on the Transport. They have large or streamed bodies, where a node may reply before it has read the
request.

Not built, so not measured: fasthttp, whose client can't be cancelled by a context, which hedging and Ctrl-C need; and
huma's handlers, which parse a body twice (once to validate) and would need their errors reshaped. huma only builds the
OpenAPI document, from the same route table that dispatches requests and checks roles.

## A paused node

A paused node accepts connections and says nothing, and a job that waits for budget also says nothing. The first client
could only time out after the wait plus 10 seconds. Now the first request for a job has no wait, so a healthy node always
replies soon, and after 700 ms of silence the request also goes to a second node. The job's ID makes that safe.

A budget of hedges (say 10% of requests) was the obvious guard against doubling an overload, but it is wrong here: when
one node of three pauses, a third of all requests need a hedge at once. What tells the two cases apart is that an
overloaded node still replies to somebody. So a request is hedged only if its node has served nobody for 500 ms.

With one node of three stopped by SIGSTOP, five of eight runs of `ration query` took 46 to 60 ms, and three 744 to
766 ms (each run starts at a random node). One `ration whoami` of three still took 10 s, so reads are now hedged
too. Changes to users and datasets are not, since a second copy would be refused as a duplicate.

## A page of panels from Python

Python opened a connection for each request, and built a frame from one series for each column. It now keeps its connections and builds a frame in one call.
These are medians of 60 pages of 12 panels, each a count or a mean by one key over 30 days of 54,000 visits, with reuse off, on loopback on a shared 32-core machine.

| | Before | After |
|---|---|---|
| One by one, 3 nodes, plain HTTP | 33.8 ms | 28.4 ms |
| One by one, 1 node, TLS | 39.0 ms | 24.6 ms |
| From 12 threads, 3 nodes, plain HTTP | 22.5 ms | 16.0 ms, and 16.8 with `query_all` |
| From 12 threads, 1 node, TLS | 23.4 ms | 20.0 ms, and 20.8 with `query_all` |
| Of that, building the frames | 2.9 to 3.2 ms | 1.3 to 1.9 ms |

A kept connection is tied to the process that opened it. After a fork, two processes on one socket could read each other's answers.

## The Go client's rules

| Event | What the client does |
|---|---|
| A node refuses the connection or drops it | Tries the next at once, and passes that node over for 2 seconds. While other nodes serve, that node gets another job only after it has answered `/readyz`. |
| A reply has the header `Ration-Busy` | Prefers other nodes for 3 seconds. In a large cluster, a node that leads or serves a busy shard sends it, and still takes every request. |
| 429, 503, or a gateway's own reply to a job | Tries the next node, after a pause that grows from 10 ms to a second, for up to 30 seconds. |
| A job or a read has had no reply for 700 ms, and its node has served nobody for 500 ms | Also tries the other nodes, starting with the least loaded one that has lately served somebody, and takes the first definite reply. It doesn't while a reply is arriving, or while that node's `/readyz` says `in_touch`. Such copies are limited to a quarter of the recent requests, plus ten. With one URL, it sends a job there again after 5 more seconds. |
| The job waits for budget | `Query` and `Run` keep asking until it ends or the context does. |
| A node refuses a request while another copy of the job may be charged | Reports an unknown outcome: an `Error` with that code and the status 503. |
| It gives up | Returns a `JobError` with the job's ID. |
