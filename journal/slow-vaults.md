# A slow vault is not an outage

## The problem

A leader took three seconds of silence for an outage, in which no claim fits, and a yes that had waited 10 seconds became a no. So over a vault whose writes all succeeded, slowly, a job across shards could wait for good.
An aimed run of the simulation now makes every call take 4, 8, 13 or 28 seconds. Under the old rules, most such seeds had a job across all shards that was still waiting after five minutes.

## The rule

The shipper times each call on the record. While no call has failed, and the present one has not taken twice as long as [the slow ones before it](bugs/uneven-vault-starves-wide-jobs.md), the vault is *slow*.

- Replies leave as in an outage with no allowance: without a seed, or as "unknown" or 503. So callers are not kept waiting, and the safety argument is the same.
- Claims fit as usual. A job is charged, and is `finishing` until the vault has its charge.
- A yes waits until it is shipped, and a home waits three of its own calls longer for it.

The first long call is still an outage, and so is one that takes over twice as long as those. So a vault that hangs still stops new charges after three seconds, unless it was slow already.

## What it costs

A hold lasts for up to four calls, which passes the promised 30 seconds once a call takes about 8. With calls of 28 seconds, the longest in 60 seeds lasted 110 s. [No rule could keep both promises](default-allowance.md#holds-in-an-outage), and an abort was as slow before.

## Wrong guesses

- The ledger's leader first timed its own writes. An idle leader *reads* its record, and each slow reading then barred it again.
- The shipper first told the machine through an optional interface. The replica wraps the machine in a struct that hides such methods, so nothing changed. They are now part of `Gated`.
- With the simulation's smallest files, 4 KiB for each call, no rule keeps up. That phase uses the real sizes.
