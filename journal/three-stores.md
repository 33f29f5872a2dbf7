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
- **An emptied store** shows no label. A process that finds no cell reads the label again before it believes that.
- **A store that was rolled back** is caught by any process that had seen it later, and by any other store that was written to since. A process's first reading waits 3 seconds for the third store, and each taking of a ballot 250 ms.
  A restore waits until that has been silent for 5 seconds, and takes the newest of all three.

**The limit is two faults at once.** Say that store A was down, B and C went on, C is then put back to a time when A was as new, and B is out of reach. A and C then agree on an old record, and nothing in them can tell.
A surviving node still can, by [its note of the record's serial](shipping.md#why-no-restore-or-rollback-gives-budget-back). The model keeps this case, and expects it to fail.

**Erasure.** A deletion may miss a store, and a backup may bring a file back. A catch-up deletes what both others lack, and a tidying follows it. An erasure's listing fails unless all three stores answer and none is behind, and each node first waits for its third writes that are still on their way.
Whoever copies a file between stores looks afterwards whether the source still has it, and otherwise deletes the copy.

**Growth.** The first store stays the whole vault while its files are copied. Its label then changes, which stops every process, and each record becomes a cell by a swap, which fences any that has not noticed.
The other two get those cells before their labels let them count. A command that finds this half done finishes it.
