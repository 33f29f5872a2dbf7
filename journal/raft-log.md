# The Raft log: our own segments, and Pebble only for state

## The problem

The ledger's target is 50,000 jobs a second at about 1 KB each, so 50 MB/s of log on every replica, and an idle commit should
cost little more than one sync. The design put the log and the state in one Pebble. But a log entry lives for seconds and is
almost never read, and an LSM tree writes it to its own log, then to level 0, then again in each compaction until a range
deletion catches up.

## Both, measured

Commit 537eb6b has both logs in one benchmark, and d7beea0 removed the loser. Each syncs one entry at a time for 40 groups and keeps
the last 512 MiB. The machine had 32 AMD EPYC cores and a load average over 80, so trust the ratios.

| | Segments | Pebble |
|---|---|---|
| 1 KiB entries, median sync, two runs | 177, 180 µs | 351, 350 µs |
| the same, 99th percentile | 669, 1,145 µs | 2,365, 1,643 µs |
| the same, bytes written for each byte | 2.08 | 1.07 (5 MB never left the memtable) |
| 64 KiB entries, 1.5 GB: median sync | 663 µs | 740 µs |
| the same, 99th percentile | 5.0 ms | 4.2 ms |
| the same, bytes written for each byte | 1.005 | 5.6 |
| the same, CPU time | 9.6 s | 35.9 s |

These are from before the mark had a sync of its own (`lost-disks.md`), which would add the same to both.

I expected Pebble to lose on latency under load, from stalls. It didn't in 20 seconds: it lost on CPU and bytes. Small entries win
for another reason. They are written over zeros laid down ahead of them, so the sync changes no file size. That is the factor of
2.08, and why frames of 16 KiB or more go without.

Three things that no benchmark shows settled it:

- Pebble drops a damaged tail of its log silently. With our own frames, numbered without gaps, a test changes a bit in every byte
  of every file, and each is either harmless or refused.
- A full memtable can no longer delay a vote or an acknowledgement.
- The log has no goroutine and sees the disk through seven methods, so the simulator runs the real thing, torn writes included.

The price is about 1,000 lines. The awkward part is that one file holds all groups, so a group that has lost its majority would pin
the oldest segment for ever with its uncommitted tail. Trimming writes that tail again at the head.

## State

Pebble runs without its log, since Raft's has every change. Writes gather in a map and are committed in the background with the
applied index, every 4 MB or 5 seconds. A segment is deleted only after a flush has covered it.

**Misses were the bottleneck.** Every new job looks up keys that don't exist. In the first profile that was 18% of all CPU and 62% of
each group's own goroutine, which is what limits one shard. A good third of it was the memtable's skip list, which has no filter.
A Bloom filter over all of a store's keys took one group from 45,000 to 60,000 commits a second, and 40 groups from 68,000 to 95,000
(single runs on a busy machine). It is rebuilt in the background at a start, and costs 2 to 4 bytes a key.

My first filter set five bits in one word. It grows as a chain of levels, whose errors add up, and at 11 million keys
a look-up still averaged 4.7 µs. One bit in each of eight words has a fifth of the errors in the same space.

**Values are kept out of the tree.** Stored answers never change, so Pebble's value separation lets compactions move only keys.
It is marked experimental, and a test that damages every file in turn found out why: with a blob file missing, or its footer
damaged, version 2.1.7 panics while reporting the damage, which a compaction would repeat on every start. Both are now checked
before Pebble can see them (`store/blobcheck.go`). I did not measure the tree without separation, [which it has since dropped](full-disks.md#four-faults-that-no-test-met).

## Messages

Raft sends every follower an empty append after each commit, and gets an answer, which doubles the messages of a lightly loaded
group. No follower is in a hurry, so those are dropped, and the next entry or heartbeat carries the index. The empty appends that
answer a heartbeat or a rejection have to stay: they are how a lost last entry is noticed.

## Compactions on a busy leader

Pebble took 15% of a one-core leader at over 12,000 jobs a second. Jobs' keys are random, so every compaction out of level 0 rewrites the whole level below.
`BenchmarkHistory` with 4 million records of 450 bytes, all seven side by side on a crowded machine, one run each. About 2 µs of each figure is the benchmark's own.

| | Processor µs a record | µs for a random read |
|---|---|---|
| As it was, without blob files | 13.6 | 23 |
| No compression | 18.2 | 21 |
| Blocks of 16 KiB | 10.0 | 94 |
| **Level 0 compacted at 24, not 4** | 10.2 | 52 |
| That, with blocks of 16 KiB | 10.4 | 62 |
| That, and a base level of 512 MiB | 9.7 | 50 |
| Blob files | 9.7 | 44 |

I had expected that no compression would be cheaper, but writing twice the bytes costs more. The gains did not add up, so I took one setting, which needs no
experimental feature. It helps more in a burst: at 1.5 million records the cost fell from 11.3 to 5.8 µs.
