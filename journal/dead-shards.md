# Restarting a dead shard or catalog

## The problem

A shard that loses most of its disks cannot be continued: a survivor may lack the last charges, whose answers are out. It used to stay
frozen, with every future day of its runs, and it kept exports and revocations from succeeding.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Promote the survivor | It may lack released charges. Planted in the simulator, it released 1.04 caps on one day at seed 3. |
| Record a ceiling for each day elsewhere, before any of it can be spent | It would save the budget above the ceiling. But a job that fits would then need a second group's majority, against promise 5. |
| Deal the dead shard's runs to other shards | The default cluster has no other. A day's shard would also depend on history, in the ledger, the clients and both verifiers. |
| **A new group in the same place, with the loaded days spent to the cap** | Chosen. |

## The design

One change in the catalog, of version V, gives the shard a new, empty Raft group with a new group ID. A day of that shard is *forfeited* in a dataset if
it was loaded before V. The new group counts each forfeited day as spent to the cap.

1. **A replica serves only under its own group.** While its node's catalog names another group for its shard, it takes no request, proposes nothing and copies nothing
   from the catalog. It checks that on the very copy that it would read. A node that has V deletes its old replica.
2. **The new group's first entry** therefore comes from a catalog that has V. It opens the days and forfeits them in one step.
3. **The new group is founded as the first ones were.** The change names the disks of all its first members, and only those may create a replica uninvited. So no one
   machine, emptied or rolled back, can found it again.
4. **Questions about an attempt carry its claim.** If that has a forfeited day of the shard that is asked, the new group cannot know what the old one did. As the home it answers
   "committed", so the hold becomes spend. As another shard of the job it answers "unknown", where it would otherwise log a permanent no.
5. **A dataset with a forfeited day cannot be deleted,** since its empty log no longer shows that nothing was charged.

## Why no day passes its cap

Nothing below assumes that the old group is really dead. It may have a majority behind a partition, for any time.

- **A forfeited day.** The old group keeps all that it ever grants within the cap, as before. The new one grants nothing, by 2.
- **A later day of that shard.** A group can charge a day only after logging its load, which has a version above V. By 1 the old group never logs one. The new group is one Raft
  group, by 3.
- **A day of another shard.** An answer that uses it was released only after that shard had logged a hold. So it is enough that no such hold is refunded. A hold is refunded on
  its home's word, or on that of a shard which has never held the attempt and never will. The old group's word is true. An attempt that the old group took part in has a day that it had logged, which is forfeited, so by 4 the new
  group never gives either word. The new group's own attempts start from a term later than the change's time, so their names are new.

The command also refuses unless the status shows the shard frozen. That only keeps an operator from giving budget up for nothing.

The simulator restarted a shard in 684 of 6,000 seeds, about half of them with the old majority left running, and found no violation. It has no catalog group, so a dead catalog is tested on real processes only.

## A hole in that argument

"The old group's word is true" holds only for its own attempts. Seed 7,576 of the simulation had a leader on a node with an old catalog ask the *old* group about an attempt of the *new* one. By my reading of the trace
the old group had the later term, and so called it aborted. The hold was refunded though its answer was out, and a day's spend no longer covered its answers. The author, a second reader and 6,000 seeds had all missed it.

A group now says nothing of an attempt if it has not logged all of its own days of that claim. An attempt of the new group has only days that the old one never logs.

## What it costs

All unspent budget of the forfeited days, and the shard's job records. A retry of such a job is refused, free, like any job on a spent day. Holds in doubt on other shards become spend.
The survivor's records are deleted with its replica, although most of their answers are still stored. Putting them back is not built.

An old group that does live behind a partition keeps within the cap, but never hears of later revocations or erasures.

## What a review of the argument found

An attempt can now be refunded on one shard, which the old home told of its abort, and spent on another, which it didn't. My verifiers would have called that a missing charge,
and counted it on the refunded days too, which could then seem to pass their cap. They now count such a job only where it shows.

## A dead catalog: built, and taken out again

This is the design of `088d078` and `282abb8`. The end of the section says why it is not in the product.

On three or five nodes, the disks that end the shard end the catalog too. Its case is easier, as every node has a copy, and harder, as nothing above it can fence its old group.

1. The order is taken only if **every node that the catalog lists answers**, the catalog is frozen, no node has a later copy, and every shard is either frozen or has logged no later version. A majority behind a
   partition is silent, so the order is refused. Lost machines are first replaced by empty ones.
2. The node appends the change, of version C, to its own copy, and it spreads as any other does. It names a new group and its disks, as above. That group's first leader proposes the whole copy, by the code that takes back
   changes after a rollback, and takes no other proposal until that is done.
3. Of two copies that differ, the one with the later group wins, whatever their ages. So an old machine that returns sets its copy aside, repeats the revocations in it, reports the rest, and deletes its old replicas.
4. The same change ends the group of every frozen shard, whose place stays empty until it is restarted. Otherwise an old machine could revive a shard that had logged lost changes, and it would pass over the new ones.

The copy lacks a confirmed change only if every surviving node was down or cut off from then on. That cannot be ruled out, so:

- **A lost load may have been spent** by a shard that died too. A living shard would have logged its version, and 1 refuses that. So a shard that is restarted after C also forfeits, in every dataset older than C,
  **all days up to the day after C's date, whenever they are loaded.** What this misses is a lost load of rows dated after that, and a lost dataset. To release those twice a steward must load the same rows again, which a
  steward can always do under another name.
- **Lost revocations and erasures** cannot be known. Nor, as its review found, can the days that a lost load kept of each patient, so later loads may keep more than the limit unless it is made again first.
  The change says up to when the copy is known to be complete, and the cluster is not healthy until a steward has acknowledged that.

By hand, five nodes lost three machines while the other two were down and had missed a load, on which a job had spent. After both restarts that day was loaded again, and had nothing left.
Then all three old machines came back at once, as the old groups' majority. They gave way within seconds and answered nothing. That cost the new groups their disks, so both were restarted again.

**Why it was removed.** An [outside check](outside-check.md) took the first gap at its word. A load of a day after tomorrow was spent, lost with the catalog and its shard, and made again after
both restarts. That day released 1,201 against a cap of 1,000. The manual had warned of it, and a warning does not keep a promise. Confirmed revocations and erasures could be lost too.

Refusing all loads of later days would close the first gap, and would break replays and tests that load ahead. The next design should have every node hold a bound on the days that may be loaded, before
any of them is, and forfeit up to that bound. It also needs an answer for revocations, erasures and kept days.

Also open in that design: a group's ID only counts its restarts. If a catalog lost a shard's restart, the next would get the same ID, and a majority of the lost group that later returned could serve beside it. Every node answers just before a restart
and is told of it at once, so all survivors would have to fail in that moment.
