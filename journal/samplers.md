# Can the planner stop forking for each sampler?

## The problem

A charge pins a sampler, and any later release must turn that charge into the same bytes. So each mend of an answer keeps the old behaviour behind a test of the sampler. The planner has 87 such tests: 28 for sampler 2, 10 for 3, 37 for 4 and 12 for 5.
The plan was to end that growth in two steps. [Large excerpts are stored as bytes](large-free-answers.md), which is done. And a running cluster would finish its charged jobs before a new sampler starts. **That second step removes no fork, so it was not built.**

## What needs an old sampler

| State | What is needed | If the old behaviour were gone |
|---|---|---|
| An unfinished job, in a cluster with a vault | Its bytes, since its answer may have left | A retry gets other bytes, or none |
| A stored answer that the vault lacks, after a restore | The same | The same |
| A recipe that 0.5.0 wrote | The same | The same |
| A new job, while nodes of the last release run | A plan that they can finish | The job gets 503, as it does today if a mend affects it |
| A waiting job | Whether its noise still fits | It ends uncharged |
| A paid answer, as the source of a new excerpt | The meaning of its cells | The new job pays |

Only the first three break a promise. Reuse needs no old behaviour, but it does need each mend to say which queries it affects. Otherwise every upgrade would either reuse wrong answers or end all reuse. So the condition and its `ChangedIn` stay under any design, and only the old branch is at stake.

## Why no mechanism removes the branch

If an answer has left, and only its request, seed and rows are durable, then only the old function gives its bytes again. So a release must store the bytes before they leave, keep the old function, or break the promise.

**The states that matter are already written.** A folder or a vault of 0.5.0 may have an unfinished job of any query. Nothing that a later charge, stop or shipment keeps is in them. So a mend of anything that 0.5.0 answers needs the old branch for sampler 4, whatever we build now, and that branch then serves the later samplers at no further cost. All 12 tests for sampler 5 are of that kind.

A mechanism could help only with mends of features that come after it. These were considered for those:

| Option | Why it fails |
|---|---|
| Finish charged jobs before the new sampler starts | It empties a running cluster, but the new binary must also open a vault from the last second before a disaster. One job that rests for lack of its rows would also hold up the upgrade. |
| Finish them at a graceful stop | Power cuts and disasters are not graceful. |
| Ship a charge only with its answer | No seed leaves before its charge is shipped, so this would scan rows for a charge that a restore can forget. |
| Store the answer before it leaves | It is sound without an allowance. But a job then waits for three writes to the vault in a row, and not one. Even [with no vault](charge-first.md#release-at-once-or-store-first) it about doubled the p99. A later planner may also need other noise than the charge pinned. |
| Keep the compiled plan in the charge | It needs a frozen format for expressions, estimators and encoders, on a shard's loop. Mends of those would still fork, and of the 12 only the planner's own would go. |
| Keep a copy of the last planner, and mend only the live one | It removes every test. But the copy has 27,000 lines, must follow each change to scans and programs, and is needed again for each release. A test and its branch take a few lines. |
| Abandon an unfinished job whose query a mend affects | This is the only cheap one. The cap holds, and what is lost is an answer that is known to be wrong, for a job of the last moment before a crash or a disaster. But a retry must return the identical answer, so it is for the owner of that promise to choose. |

## What we do

The rule is in [the contributor's page](../docs/contributor.md#changing-an-answer). Tests of the sampler stay, but only for changes to bytes that a released version could give. New SQL, prices, engines and free answers need none.

## Freezing samplers 1 to 4

`internal/query/frozen` has 196 records, in 100 kB, and runs in a second. The code of 0.5.0 wrote them all.

1. Both releases' tests of the planner were run with a hook that noted each query and its schema, and about 100 queries were written to reach single tests.
2. Release 0.5.0 priced each under every sampler that accepts it, and answered it on fixed rows. That gave about 56,000 records. Today's code gave the same plan hash and bytes for all of them.
3. Each call of `Has`, `Mends` and `ChangedIn` was then made to do the opposite, one at a time and in each direction. That is 220 mutants, and 179 changed some record.
4. The 109 records that catch those were kept, with a sample of spans, cohorts, slices, limits, lookups, windows, purchases and excerpts.

| The other 41 mutants | Why no record catches them |
|---|---|
| 18 | The newer sampler would accept a query that it refuses, so it has no such job. The other direction is caught. |
| 7 | The older sampler would accept a query that it refuses. |
| 7 | A second test guards the same branch, or both branches print the same. |
| 4 | Another call marks the same queries as changed. |
| 3 | They change an answer from shared tables, which is kept as bytes. |
| 2 | No query was found that they change. They are in `Binder.capped` and `splitChoice`, for sampler 1. |

**A wrong guess.** The first records also pinned each scan's jitter, and 23,000 differed. The price of time has changed since 0.5.0, and jitter is no part of an answer.
