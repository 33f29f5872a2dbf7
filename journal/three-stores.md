# A vault of three stores

## The problem

With no allowance, a shard releases nothing that its vault lacks. So the vault's one store was a single point of failure: ten minutes without it were ten minutes with no new answer.
Letting jobs run while all replicas are up is unsound, since a restore then passes the cap. So a vault may be three stores, of which any two suffice.

## The design

`shipping` is unchanged. It needs a record that changes by compare-and-swap, and files that never change. Three stores give it both, behind `vault.Store`.

1. **A file goes to all three, and counts once two have it.** The third write runs on. A listing is the union of at least two.
2. **A record is a Paxos register.** Each store has a *cell*: a promise, and the last proposal that it accepted, for a numbered slot. A process takes the acceptor's step for the store, by reading the cell and swapping it.
   A leader keeps its ballot while its swaps succeed, and recalls each cell's tag. So a swap is one conditional write to the faster two stores.
3. **A reader takes no ballot.** If two cells differ, it delivers the newer proposal to the other. It takes a ballot only if a promise forbids that.
4. **Each cell has a mark for every store:** a *life*, and a count of writes. Its own mark is exact, and the other two are the least that the writer knew those stores to have had.
   A store that shows less than a mark which was known before it was read has been rolled back.
5. **A store that is empty, old or new is *lost*.** It has no label, or the other labels demand a higher life than its own has. It gets new files, and its replies do not count.
6. **A lost store is revived from both others.** The catalog's leader raises its life in their labels and cells, copies the files, writes each cell from theirs, and writes its label last.
7. **A store that missed a write is *behind*.** It still counts, as a slow acceptor does. The process that saw the miss says so in the labels, and the catalog's leader compares the listings.

## Why one store's loss gives no budget back

[Shipping's argument](shipping.md) asks only that the record be a linearizable register, and that confirmed files last.

- **While no store forgets,** this is Multi-Paxos. A slot is proposed only once the one below is chosen, so a cell need keep only its highest. A ballot is dropped after any swap whose fate is unknown, so it never proposes twice for a slot.
  A reader returns only a value that two cells hold, and reads two, so it sees every confirmed write.
- **A store that forgets** may have given promises and votes that a writer still counts, even after the revival. But both others note the new life before the cell is copied from them.
  The writer's second reply is from one of those. If it came earlier, the revived cell has that promise or value. If it came later, it shows the new life, and the writer drops the lost store's reply.
- **A copied proposal is a vote,** so the revived cell takes it only if both others hold it, or neither has promised a higher ballot. Otherwise the mender first settles the register by reading it.
- **A store that is replaced** is lost in the same way, so the old one and the new one never both count, whatever URLs a process has.
- **An emptied store** shows no label. A process that finds no cell reads the label again before it believes that, and so does one that makes or finds a cell's first write.
- **A store that was rolled back** is caught by any process that had seen it later, and by any other store that was written to since. A process's first reading waits half a second for the third store, or until the process is 3 seconds old, and each taking of a ballot 250 ms.

**A restore needs all three.** With any two, it could give budget back in two ways.

- Store A was down, B and C went on, C is then put back to a time when A was as new, and B is out of reach. A and C agree on an old record.
- A restore's order misses A, and C is emptied within seconds. MinIO lets `If-Match` create a file, so an old leader's swaps succeed at A and C until it next reads the labels.

So each round of an order, and of its claim, is *unanimous*: it fails unless all three stores count, and a value is chosen only once all hold it. The first phase then sees every confirmed write, since one of its two holders has not forgotten.
And a new group is founded only when all three have its claim, so any two that an old leader reaches include one that fences it. The record says which store, if any, the order does without, so the claiming node follows the same rule.

**The limit is a store that is given up.** One may be gone for good, perhaps with the site, so `--without-store` restores from the other two, and needs just those. No program can make that safe. In the first case above, A and C have the very bytes that they would
have if the site and B had been lost at the moment of C's backup, and then a restore must succeed. Only a person knows that a backup was put back, or [a surviving node](shipping.md#why-no-restore-or-rollback-gives-budget-back), which still refuses.
The second case then needs the store that was given up to be still working for old machines that still run. The model keeps both, and expects them to fail.

**Erasure.** A deletion may miss a store, and a backup may bring a file back. A revival deletes what both others lack, and a tidying follows each catch-up. An erasure's listing fails unless all three stores answer and none is behind, and each node first waits for its third writes that are still on their way.
Whoever copies a file between stores looks afterwards whether the source still has it, and otherwise deletes the copy.

**Growth.** The first store stays the whole vault while its files are copied. Its label then changes, which stops every process, and each record becomes a cell by a swap, which fences any that has not noticed.
The other two get those cells before their labels let them count. A command that finds this half done finishes it. Release 0.7.0 [changed the details](growing-a-vault.md).

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Which of two proposals is newer | The higher slot, and then the higher ballot | The ballot first is as safe while no store forgets. But a writer that an old store has misled would then overwrite the longer history. |
| How a rollback shows | Marks in the other stores' cells | A note on the nodes is lost with the site, which is when a restore needs it. |
| Who raises a life in the cells | Whoever writes next, having read it in a label | The mender alone would lose every swap against a busy leader on a distant store. |
| Where encryption sits | Above each store, so a damaged copy is passed over | Above all three, a reader could not tell a damaged copy from a sound one. |
| How a restore keeps an old leader out of an emptied MinIO | Its claim is in all three stores | Reading the label after each swap doubles every job's wait, and a bucket is not emptied in one step. Waiting until the leader's memory of the cell lapses rests on clocks. |
| Whether a restore may pass over a store that it finds empty or old | Only if an operator says so | One backup may cover two stores, and only the older of them shows. |
| What a catch-up compares | Whole listings, once the labels ask for it | A queue of missed names dies with its process. |
| An emptied folder | It is refilled if it is on the mount that the labels name | Refilling any would write rows into the mount point of storage that is away. |

## The model and the simulation

`vaultmodel` searches a register with an old leader, a restore and a reader, while one store is emptied or rolled back. Its largest case has 8.7 million states. It catches eleven planted mistakes,
among them a restore that reads all three stores and writes to two, a ballot that outlives a failed swap, a revival from one store, and a revival that copies an outvoted proposal. The first design had that last one.
`TestThreeStoreSeeds` runs the real register under the real ledger. The labels and the copying of files have [a simulation of their own](growing-a-vault.md#the-simulation).

## Measurements

Three nodes with two shards and a real cap answered 30 jobs a second, with three MinIO servers behind proxies. Other work kept the machine's load between 50 and 80 on 32 cores.

| One store | Jobs | Median | Slowest | Sound again after |
|---|---|---|---|---|
| None at fault | 238 | 0.10 s | 0.24 s | |
| Silent for 12 s | 363 | 0.09 s | 0.30 s | 3 s |
| Refusing connections | 392 | 0.15 s | 0.59 s, and 1.12 s while it caught up | 21 s |
| 3 s slow | 350 | 0.18 s | 0.70 s | 2 s |
| 8 s slow | 362 | 0.17 s | 0.45 s | 13 s |
| Killed, and then a leader too | 442 | 0.10 s | 0.46 s, and 1.11 s while it caught up | 11 s |
| Emptied | 1,721 | 0.14 s | 0.75 s | 49 s |
| Rolled back | 430 | 0.16 s | 0.57 s | 9 s |

None of the 6,156 jobs was refused. Every disk was then lost three times, and each time restored without another of the stores. Each day's spend equalled its answers, and the audit passed.
With three folders, one of which was unmounted, emptied or rolled back, the slowest of 1,674 jobs took 0.49 s, and the three restores were exact too.
With 100 ms to each store and 40 jobs a second, a second run added harder cases: a leader's death beside a silent or slow store, its return, and one store's return just as another fell silent.
The slowest of 5,954 jobs took 1.46 s. The run before it had found the stall below, and five of its jobs took up to 2.3 s while an emptied store was refilled, on a machine with a load of 90.
Growing a vault of one at 30 jobs a second, with 100 ms to each store, took a minute. It held 45 jobs for over 2 s, and the slowest for 5.3 s.

## Wrong guesses

- A restore first waited 5 seconds for a silent store, and then went on with a warning. On real nodes, it restored from one store that was behind and one that was rolled back, and said that it wrote off nothing.
- A process's writes to one cell took turns, and a newer one displaced any that waited. Readers that helped a proposal along then displaced each other, and loads failed with all stores up. Only a write that no round needs is displaced now.
- A write that its caller had cancelled counted as a miss, so stores were compared again and again on a busy machine.
- A call passed over a store that was known to be down. When that one returned just as another fell silent, jobs stalled for 8 seconds. The call now turns to it after all.
- The ring of keys seemed too quiet a register for duels. But all nodes learn of a new key at once, and each write of each node then tried to store it, with pauses far shorter than a round. A node's removal stalled jobs for 29 seconds.
  Pauses now go by the round's time, readers look again before they take a ballot, and the other nodes leave the ring to the catalog's leader for two seconds.
- Only a cell's absence was checked against the label. But a writer may read that there is no cell, and create one after another's has come and gone with an emptying. The register's own random test found two histories so, once a change had shifted its seeds.
- Growth sealed the new cells under the usual lease, which reads the ring from a majority. There is none just then.
- The drill first failed if any store lacked a file. A node that is killed between its second write and its third leaves just that, and two copies are all that is promised. It now fails if only one store has a file.
- A catch-up first deleted nothing, and trusted the files that a lost store still had. A second reader pointed out that a backup brings erased rows back, and that damage seldom strikes only records.
