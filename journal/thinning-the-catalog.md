# Thinning the catalog's log

## The problem

Every node keeps the whole log of the catalog, and [too much rests on it](many-loads.md#why-the-log-is-not-compacted-yet) to delete entries. But nearly all of its bytes are names of files.
A load lists a parcel for each bucket, and a checkpoint a manifest for each. With 40 buckets that is 2.5 kB and 1.4 kB, and the files themselves are deleted a few seconds later.

## The rule

A list of files is **dead** once the dataset's oldest checkpoint has passed it: that of a load which the checkpoint includes, or that of an earlier checkpoint. [The store](segment-store.md) may then delete them.

**Whoever holds a log may replace a dead list by one name, its digest, which no file has.** The entry is then *thin*.

- The digest of one name is that name. The digest of several is a SHA-256 over a fixed text and all of them. So a list and its thin form have the same digest.
- A thin load has one parcel, for all patients and all of the load's days. A thin checkpoint gives the digest as the manifest of each of its buckets.
- The hash of the history, and the state by which [lost loads are regained](regaining-loads.md), cover a list only through its digest.
- The last 1,024 entries stay whole.

Holders don't agree on when they thin. Nothing tells a reader that an entry is thin, and no reader needs to know.

## Why it is safe

1. **Every decision is the same.** No check of the catalog reads a parcel or a manifest. So a thin log accepts and refuses the same proposals, and gives the same versions, IDs, hashes, days, totals and audit records.
2. **A view that has the passing checkpoint names the same live files.** Live files are those of the two checkpoints, and the parcels after the oldest. None of those lists is dead.
3. **An earlier view names a file that is absent.** A node has such a view while it catches up, or if damage has cut its copy short. Before thinning, that view named files that had been deleted, so the store has always had to meet this case.
   A scan, trial or merge that needs an absent file fails whole. The thin parcel covers all that the real ones did, so whatever needed one of those needs it.
4. **Such a view deletes nothing that is live.** It no longer protects the dead list's own files, which any node was free to delete. Segments outlive their manifest, but a node that lacks one of a bucket's manifests deletes none of its segments.
5. **Such a view commits nothing wrong.** To give up the absent file takes a checkpoint, and the group has already given out that number.

| What rests on the log | Under thinning |
|---|---|
| Pins | They name a version and a hash of the history, which are unchanged. A pin holds back the oldest checkpoint, so the lists that it needs are not dead. |
| Audits | An export never showed a file's name. |
| Finding a rollback | Copies compare IDs, and never bytes. |
| Taking back or regaining lost changes | A thin entry is proposed like any other, and leads to the same state. Only the files at the end of the lost history are looked for, and those lists are whole. |
| A node that is empty or far behind | It is sent the entries as its peer has them, in any mixture. |
| The group's replicas | Each thins its store while it applies the Raft log, so the store changes only between two entries, like all of its state. |
| The vault | A restore may drop a checkpoint that was not shipped, and its lists would be live again. So a replica thins only when all of its versions are shipped. A node's copy has only shipped versions. |
| A node that is killed while it thins | It writes a new file, syncs it, and renames it over the old one. Both have every entry. It judges by a view whose entries are all in the file. |
| Releases 0.1.0 to 0.3.0 | Their entries have no lists, and keep their bytes and their hashes. |

**What is given up.** Take a cluster with no vault, whose catalog is rolled back by over 1,024 changes, and a node that copied a thin entry but not the checkpoint that passed it. That node can't name the list's files, even if some disk has failed to delete them.
Its calls on those days fail, as they do when the files are gone, which is the usual case that regaining repairs.

A second reading of the rule against `thin.go` and `rewrite.go` found no gap. [A trial](running-totals.md#a-trial-under-faults) cut thin copies short, rolled members back and restored them.

## Schemas

A schema with 74,000 codes has 3 MB, and each update logged all of it to add a few codes. No revision is ever dead, since a job is finished under its own, and an export shows each.
So an update logs a **patch**: the new text, compressed by Zstandard with the previous revision's text as the dictionary. That loses nothing, and an export applies the patches in order.

The catalog already refuses an update unless it follows the revision that it was made against. A patch also has a checksum of its result, so on any other text it is refused.
A lost update is repeated only on a state with the same text, byte for byte.

## What it gains

[Another page](figures-of-0.4.0.md#ten-years-of-the-catalog) has ten years of loads, before and after. After one year a node's copy had 206 MB, and now has 21 MB. Its start went from 3.1 s of processor time to 1.3 s.
"Before" is commit `5e6914a4` with the same benchmarks. The loads' figures come from thinning alone, and the schemas' from patches and two small changes:

| 120 updates of 74,000 codes | Disk | Start, processor time | Memory |
|---|---|---|---|
| Before | 363 MB | 8.4 s | 988 MB |
| Patches, and revisions that share the text of their codes | 1.5 MB | 8.8 s | Not measured |
| The same, with two fewer scans of each JSON text | 1.5 MB | 5.2 s; 5.6 s | 185 MB |

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A snapshot of the view, in place of old entries | It alone bounds a start. But it needs a format for the whole view, and gives up part of the audit and of the repair after a rollback. |
| Keep each list as a file in the store | Every reader of a load would first fetch its list, and a load would wait for one more durable write. |
| Mark an entry as thin, and publish no view that needs one | This was my first plan. A node would then have two views, and a copy that damage had cut short would have none to start with. |
| **Let a thin entry name an absent file** | A node that is behind already meets absent files, so no protocol and no reader changes. |

I had expected to drop the tallies too. The totals of losses for each source and day are folded from them, so they stay.

Of five planted bugs, the tests found four: thinning what is not shipped, loads or a checkpoint that a pin needs, and a thin load with no parcel.
The fifth let a node that lacks a manifest delete segments. The test's node still kept them, as its newer manifests name them.

## What is not solved

- **The log still grows,** by about 250 bytes a load, and a start still replays it all. Sources that load three tables each night triple the figures. A member of the catalog's group has both a copy and a replica.
  A profile of the start is flat: 22% decodes the entries, 27% adds the loads to their days, and 25% to their sources' totals. Only a saved view would gain much.
- Each revision of a schema is parsed at every start, and a code list that it changed keeps 16 bytes a code in memory.
- An audit export holds every record in memory, with each revision's whole schema. A restore and a salvage hold the whole thin log.
- A migration's one entry lists the parcels of all earlier loads, and is never thinned.
