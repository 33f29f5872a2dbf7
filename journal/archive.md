# An archive for keys that come in no order

## The problem

On a leader that had run for an hour, a third of the process went on Pebble: a fifth on compactions, and an eighth on reads. `BenchmarkHotLeader` had shown
none of it, since its store was a map that it emptied every few thousand jobs.

Records were already in pages. But each job still had a key that gave its place, each new question a key for reuse, and both come in random order. So every
compaction merged new keys into all the old ones. Offering a release for reuse also read the earlier one first.

## The options

| Design | Why not, or how it did |
|---|---|
| The whole index in memory | About 10 bytes a job for ever, 110 MB a year on each replica, and a restart would have to read it all first. Not built. |
| A period's number before each key, so that old tables are left alone | A look-up asks every period, and each key still costs a place in the memtable, a flush and one compaction. Not built. |
| Sorted runs with a filter each | 43 runs a year, so 43 cache misses for each new ID, or a merge of our own. Not built. |
| **Buckets that Pebble merges** (`7f30fba`, kept) | Below |

A hash picks one of 8,192 buckets. Every 32nd addition writes the next bucket in turn, under the bucket's number and then the sweep's. Pebble gets one key
for 32 entries, and keeps a bucket's keys together, so a look-up is one short range. Writing in turn, and not when a bucket is full, is what makes restarts simple:
nothing older than one sweep is only in memory, so a ring of 4 MB is the whole journal.

Each bucket has its own filter, built on first use and again when it is full. That needs no background scan at a start, and no pause to grow.

A source for reuse is now appended without reading the earlier ones, and a reader chooses among them. A replica skips one that it knows would lose. Replicas may
know different things, and the choice is still the same on all.

## What it gained

`BenchmarkHotLeader` now has the real store and checkpoints. These are µs a job from its profiles, summed over three one-core machines, at 1.5 million jobs each.

| | 40 shards: before | after | 1 shard: before | after |
|---|---|---|---|---|
| Compactions | 2.7 | 1.2 | 3.2 | 1.7 |
| Flushes and commits | 2.7 | 2.4 | 6.0 | 3.5 |
| Look-ups and additions | 2.1 | 4.7 | 3.5 | 5.0 |

The "after" of one shard includes [notes in the book](hot-leader.md#a-second-round), which took away most of its other keys.

**So at that length of history it gained nothing,** which I had not expected. A look-up is two cache misses and a SHA-256, and these machines take 250 ns or more for a miss.
The gain is in what no longer grows: a compaction rewrites 16 bytes a job and not a key, and the store's own filter stays small. I have not measured a longer history in pairs.

On 200 machines Pebble then still took 12 of the leader's 50 µs, half of it in page faults on fresh memory. So pages are now compressed before the store sees them (`303d776`).

## What it costs

Reading an old record takes a range of its bucket as well as its page. Places that were found lately are remembered, since one reuse needs the same keys several times.
The hash is salted SHA-256, and not xxhash, because analysts choose IDs and could otherwise fill one bucket.
