# A paid job gets 503 in a burst

**Open.** No answer or budget is lost.

**Found by** a developer's [burst of large counts](../room-for-short-jobs.md#a-burst-can-still-pay-and-get-503).

**How it showed.** Thirty analysts sent 299 jobs at once, each with three aggregates of 220,000 groups, to three nodes on four busy cores. These are single runs:

| `wait` | Answered | Free 429 | Paid, and 503 `finishing` | Of those, answered on one retry |
|---|---|---|---|---|
| None | 177, within 8.0 s | 21 | 101, after 8.0 to 9.1 s | 101 |
| 60 s | 299, within 13.6 s | 0 | 0 | |

**Cause.** Nothing failed. A node admits more work than its cores finish in 8 s, which is how long a request with no `wait` stays for a paid answer. The API's only reply for a job that is charged and still running is that 503.
A lone job that takes longer gets it too.

| Option, judged by reading | Why not |
|---|---|
| Reply 202 | Every released client, and the manual, take that for a queued job that has paid nothing and can be cancelled. To a `DELETE` it means that another sender's job still waits. A Go program that submits with no `wait` now gets its answer, since the client goes on after `finishing`, and would get a waiting job. |
| Keep a request for longer than it offered to wait | That is what `wait` is for. The console gives a node 12 s, and Go and Python a minute, so the bound could only move. A caller that gave up first would no longer learn that its job is charged. |
| Refuse a job free if those ahead of it will take over 8 s | Work that would have ended in 14 s would get 429, and the lone long job would still get its 503. |

A fix needs a new state in the API, which a client asks for.

**Test.** `TestKnownAPaidJobThatOutlastsItsRequestGets503`.
