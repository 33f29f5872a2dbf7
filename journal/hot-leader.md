# The hot leader's one core

## The problem

85% of jobs end on the newest day, so one shard's leader decides them. On 200 one-core machines release 0.2.0 held 3,859 jobs/s, and sent 5.9 kB from that
leader for each. The aim was 12,000 with 40 shards and 16,000 with one.

## The roofline

I measured the machines first. Their network is a tunnel that runs on the same core.

| Cost | |
|---|---|
| A packet of up to 1,400 bytes, acknowledgements too | about 70 µs |
| A byte | 25 to 45 ns |
| A page fault | 2.5 µs |
| Go code, against the development machine | about 3 times as slow |

At 12,000 jobs/s a job may have 83 µs. So the leader can afford one packet a job and nothing else, or a few hundred bytes and some 15 µs of
`BenchmarkHotLeader`. Every step below follows from that: first the packets, then the bytes, then the loop.

## Steps

200 machines, 40 shards of 5, 60 million visits, the standard mix. Each row is one run and adds to the one before. Rows 1 to 5 had days loaded at once, and the
rest other machines and nightly loads. Several changes share a row, so their separate gains are known only where [frames.md](frames.md) gives them.

| | Change | 2,000/s: p50; p99 up to 90 days, ms | Most a second | What then stopped it |
|---|---|---|---|---|
| 0 | Release 0.2.0 | 111; 332 to 387 | 3,859 | Collapse |
| 1 | [One window](window.md); holds, IDs and outcomes in rounds (`63a113f`) | 50; 160 | 3,800 | The leader's packets, and 1.7 kB a job |
| 2 | Plain frames; relays that grow with load; packed entries (`0f57ba7`) | 56; 215 | 4,500, and 11,300 under the next leader | A burst's first second; resends |
| 3 | Relays unasked, credit by rate, resends only after silence (`340aad7`) | | 5,200 | Pebble, a fifth of the leader |
| 4 | Beats by work, relays in step, followers copy entries (`68c8a14`) | 50; 100 | 8,300 | Unfinished jobs read back from Pebble; an election |
| 5 | Records in pages, young jobs under one key (`18029f6`) | | 10,100 | The other shards' leaders, 80% to 93% busy |
| 6 | One copy of each entry; other leaders spared under a "heavy" load | 66; 161 | 10,700 | The same: the rule never fired |
| 7 | Other leaders always spared | 73; 205, with a compaction | 11,200 | Some deputies had twice their share |
| 8 | Deputies at random; paced compactions (`c4cf7ac`) | 58; 147 | 11,150 | The hot leader, 89% busy |

**Rounds** halved the time at 2,000/s and added no capacity, which I had not expected. The holds had already gone through relays, so they probably cost the leader bytes
and not packets. Claiming the ID in the same round, and not before the job is sent, saves a round trip.

**Who runs the holds.** The home does. Letting the job's node take them would spare the leader their bytes, but a hold's attempt must be named by the home's
term for recovery to work, and 200 nodes would each write to 40 shards. That was not built.

**Pacing relays.** A fixed 8 relays and 6 ms (row 1) against relays by messages and a beat of 2 ms for each (row 2) was no clear gain by itself. What paid was
a beat of at least three times the turn's work, and relays that send just before the next turn (row 4). A slow leader then takes fewer, larger turns.

**A wrong guess in row 6.** "Heavy" meant ten relays. But long beats put more jobs in each message, so the busiest leader never needed ten. The threshold is gone.

**Unfinished jobs.** A checkpoint wrote each under its own key, and its answer's entry read it back 200 ms later. Under load that doubled the store's work just when
it was behind. Young ones now share one key.

**Transparent huge pages** made no clear difference, and were not kept.

## Starting 200 nodes

Four clusters started at once on the same machines never became healthy, nor did two. Each node without a confirmed catalog polled all five members ten times a
second. The members fell behind, handshakes passed their fixed 3 s, and every dialler came again: one member had 10,500 connections. Nodes now poll less often in a
larger cluster, and wait longer for a handshake after a slow one. Two clusters were then healthy within about 15 s (`e788f46`). The two changes were not tried apart.

## A second round

The first round ended at 10,000 jobs/s with 40 shards and 7,000 with one, and I could not say why one shard was slower. `BenchmarkHotLeader` took 20 µs for both.
With the real store, checkpoints and 3,000 analysts it took 34 and 54 (`cb94216`).

**Timing on shared machines is poor.** One binary took 25 to 48 µs a job from machine to machine, and drifted by a fifth in minutes. These are means of three one-core
machines, each of which ran every build once. The benchmark's own stand-ins are 4 to 8 µs of each.

| Change | 1 shard, µs a job | 40 shards |
|---|---|---|
| Before | 46.5 | 38.4 |
| [An archive](archive.md) in place of a key for each job (`7f30fba`) | 51.7 | 37.8 |
| Claims are noted, and posted to accounts when those are read (`036b768`) | 36.9 | 42.8 |
| Jobs stay encoded, and are decoded into one place (`294fee5`) | 37.9 | 39.3 |

Only the notes show above that noise. With one shard a three-year job had touched 40 accounts, and each was a record at the next checkpoint: 3 keys a job.
Keeping jobs encoded took the allocations from 104 to 92 with 40 shards and from 73 to 62 with one, the stand-ins' included, and I had expected far more of it. The profile is flat.
A look-up in a map of 5,000 takes 0.6 µs there, so what counts is the cache lines that a job touches in each of its four visits. Huge pages gained about 5%, and a heap of 16 MB
in place of 256 about 10%. Neither was kept, as both are within the drift.

**The notes did nothing on a real cluster at first.** The benchmark had all budget unlocked, and a real dataset is paced, so the policy read the accounts for every job. A bound on what
an analyst can have on any day now lets a modest claim through without them (`fc30bf8`).

Then on 200 machines, one run each. A line starts a new set of machines.

| Shards | Change | Answered a second, of 16,000 offered | What then stopped it |
|---|---|---|---|
| 40 | The three above | 10,000 | The hot leader at 92%, and one other leader at 95% |
| 1 | And whole TLS records; the load avoids the first 25 nodes | 10,800 | The leader at only 80%, sending 600 bytes a job to its followers |
| 1 | Reserves and the chain stay on; larger turns and bundles (`03fc20c`) | 14,400 | The leader at 100% |
| — | | | |
| 40 | And compressed pages, copies that wait (`303d776`), a [hint to clients](window.md), reuse off | 15,000 | The hot leader at 93%, and the slowest ordinary nodes |

**The reserves had switched themselves off just when they were needed.** I found it only by counting bytes for each peer. A commit counted as late after 30 ms, which was less than the leader's own
turn, so every entry went to all four followers. A turn was also cut at 256 KB, which at 25 turns a second is 13,600 jobs. Both numbers had been right for the load that I chose them under.

**A hub** (`af0099b`). Each of the other 39 leaders exchanged about 800 messages a second with its peers, by my count, too few for any one peer to gather. Through a hub it has two a beat.
At 15,000 offered, 18% were refused without it, and 0.01%, 0.2% and 7% with it. On other machines at 13,000, the p99 was 2,362 and 1,094 ms without, and 916 and 588 with. Those four runs
also shared a third of their time with the next setting.

**The longest beat** at 25, 35 and 40 ms could not be told apart with any confidence. It is now 30.

**At 2,000 jobs/s nothing helped.** More relays with shorter beats gave a p99 of 219 ms, and rounds at least 20 ms apart 247, against 234 and 247 unchanged on the same machines. A service of the virtual machine stops
each core for 30 to 60 ms every 2 s, and for longer the more sockets the tunnels have. I had wondered whether it was my own sampler, and it is not. The seconds that it spares have a p99 of 60 to 75 ms with
one shard, and 85 to 145 with 40.

## What is left

At 14,000 jobs/s with one shard, the leader's core went about as follows, in µs a job. That was before the compressed pages, with reuse on.

| Tunnel, kernel and hypervisor | Applying entries | Deciding and mail | The store | The rest |
|---|---|---|---|---|
| 20 | 19 | 12 | 12 | 7 |

With 40 shards the ordinary nodes now come first. At 13,000 the median one is 62% busy and the slowest 90%, and under half of that is Ration's own process.

Not built, in the order that I would try them:

1. **Let the fastest replica lead.** The same work takes 25 µs on one machine and 42 on another, for minutes on end.
2. **Give spared nodes some work.** 50 of 200 nodes are spared with 40 shards, and with the hub most of them are half idle.
3. **Fewer bytes.** A nonce that follows from the seed would save 36 a job, and a shorter fingerprint 32.
4. **Home a job that spans shards on one of its older ones.** The audit and both verifiers assume the last day's shard.

Profile-guided builds were tried on the ordinary nodes' path, and gained nothing.

## What protects the leader in 0.6.0

- **Batches.** Commands gather while earlier entries commit, and one sync covers all of a node's Raft groups. So batches
  grow with the load, and an idle shard adds no delay.
- **The window.** A node has at most 48 jobs under way, plus 16 for each core, and a job keeps its place until its
  answer is computed. So an overload queues at the nodes, where it is fair and has cost nothing. A shard that loses its
  majority can fill the window for about five seconds, after which its jobs fail at once. A job lends its place while it waits for a distant vault.
- **Relays.** A message costs about the same whatever it holds. So from 24 nodes up, a busy leader talks only to a few
  nodes, its relays, which deal with the rest. It exchanges one bundle with each of them in *beats* of 4 to 30 ms. The
  busier it is, the more relays it has, and the longer its beats are.
- **A hub.** The other shards' leaders have too few jobs for each other to fill a message. So from 12 shards up, once
  the beats reach 20 ms, they write to each other through one node, which changes every second.
- **Reserves.** Copies of the log would be half of a busy leader's traffic. So it sends entries only to the followers
  that a majority needs, and they copy them to the others, the reserves, within 100 ms. Above 1 MB/s it sends just one
  copy, which the first follower passes on.
- **Spared nodes.** Any node can scan, but only one can lead. So a busy leader and its relays take no scans that other
  nodes have time for, pass their own clients' single jobs on, and hint that clients should use other nodes. So do its followers and
  the other shards' leaders, if they are at most a quarter of the nodes.
- **Paced compactions.** Every replica of a shard compacts at the same moment. So the ledger's store rests for 4 ms
  after each 1 ms of compacting, unless it is falling behind.
