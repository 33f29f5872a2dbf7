# Many new connections at once

A request has a connection to itself, so a burst of jobs is a burst of connections. Their work comes before anybody knows whose it is, and took no turn.
Go's poller and run queues are first come, first served, so Raft's messages waited behind it. On 200 machines, 750 new connections at each node cost two elections.

## TLS handshakes

Three one-core nodes each got 3,000 new connections at once, while one client sent a job at a time on a connection that was open already.

| Three bursts each | That client's slowest job, ms | The burst's slowest job, s |
|---|---|---|
| Every handshake runs at once | 1,405; 1,869; 749 | 4.0; 3.8; 3.6 |
| As many at a time as there are cores for scans (kept) | 205; 190; 188 | 4.0; 3.5; 3.4 |

A turn lasts from the client's hello to the node's next use of the socket, so a slow client can't keep one. Queueing as the user "strangers" for
the scans' cores was the other design, and was not built: in an overload all new connections would get one heavy user's part of a core.
The queue made the Go client's 3 s for a dial run out for up to 3.5% of the burst, so a handshake now has 10 s of its own.

**A fault in the load generator showed here.** With `--wait 30s` up to half of a burst got 429. The client sent each job without a wait first, to tell a silent node from
a wait for budget, and offered it only in a retry that the replay never makes. So earlier figures with `--wait` had a queue of one second.

## Connections without a token

`bench/hostile no-body` opens 18,000 connections each second or two, and has missed its aim since 0.2.0. The figures are the other analyst's p99 in ms,
in runs of 5 s with the nodes on 5 cores. The quiet p99 was 4 to 10.

| Design | `no-body` | `slow-bodies` |
|---|---|---|
| Before | 54; 62; 64 | 66 |
| Yield before each accept | 76; 37; 32 | 9.5 |
| That, and the accepting goroutine also closes | 192; 118; 44 | 9.1 |
| Those, and accept only once the client has sent something | 36; 15; 34 | 5.2 |
| The same without yielding | 65; 20; 6.7 | 4.5 |
| Yield, accept late, and take a refused connection from the HTTP server (`8b15673`) | 74; 36; 9.2; 4.8 | 5.3 |

We kept only the late accept, which is one socket option and is in all the better rows. **`no-body` still misses in most runs.** While a job was slow, all four of
the node's processors were in `net/http`, and about half of the time for a refusal is the kernel's accept, write and close. We think that the flood overflows the kernel's
queue of 4,096, after which connections are no longer deferred. A limit on accepts a second would pass the case, but would let a smaller flood keep honest new clients out.

## Busy nodes

A fifth or more of a large cluster's nodes pass their clients' jobs on. Their replies now have the header `Ration-Busy`, and the Go client then prefers other nodes for 3 s.
It has been tested, but its gain by itself has not been measured.
