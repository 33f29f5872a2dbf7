# Analysts' accounts as curves

## The problem

A book kept an account of over 500 bytes, and a stored record, for each analyst on each run of 28 days that they had asked about. One count over a century made 1,660 of each,
so 900 analysts [took a node past its memory](bugs/century-fills-the-ledgers-memory.md). But an analyst's amounts change only at the ends of the ranges that they have asked about.

## The design

An analyst's used, asked, wide and proposed amounts are each a *curve*: a sorted list of the days on which the amount changes. A range adds at most two steps of 12 bytes to a curve, and a curve never has more steps than the shard has days.
The rules still read one run at a time, from a copy. No decision changes, so replicas of both releases agree.

The stored form is each day's difference from the day before, by run. A claim changes the differences only at its ends, so it rewrites two records however long it is.
An export says how many runs repeat an account, so a scheduler's pass over waiting analysts stays small too.

Release 0.6.0 can't read either, so both wait for release 7. The first savepoint after that writes all the new records. One new record shows that every old one is out of date, so the old ones are deleted at leisure, 20,000 at a savepoint.

A tester found that [they did not wait](bugs/new-accounts-before-the-upgrade-ends.md). With that fixed, each analyst's spend equalled their answers' charges through an upgrade under load, a return to 0.6.0, crashes and a restore.

## Options

| Option | Why not |
|---|---|
| Let equal runs share one account in memory | Each step would still rewrite 1.5 million records, on Raft's loop. |
| One account for each stretch of equal runs | A range would add up to four accounts, which is 2 KB for the curves' 50 bytes. |
| A cache of accounts over the store | It is the only option with a fixed bound. But a step would read and write 1.5 million records inside Raft's apply. |
| One record for each analyst | Where budget is scarce, each job posts its note, and each savepoint would rewrite 11 KB for each active analyst. |

## What is left

The bound is a formula, and not a setting. If every job of a year asked for a different range of a century, 900 analysts' curves would take about 500 MB.

## What it costs

`BenchmarkChargeThreeYears` took 1.3 to 2.1 s of processor time for 600,000 charges before, and 1.8 to 2.1 s after, in three runs each on a busy machine. So any cost is within that noise.
A pass that grants 100,000 jobs of three years took 2.3 and 3.4 s before, and 1.7 and 1.8 s after.
