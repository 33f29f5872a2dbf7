# One row for each key of a source

## The problem

A key named a row only within its patient, and a trial [searched the nearest million rows](trial-of-feeds.md#a-corrected-row-counted-twice) for it. So a visit counted twice, with exit 0, if its correction
named another patient or moved it far. A file could also bring a row and its correction together, and `--repeats skip`, which scripts keep for other reasons, turned the whole search off.

## The rule

**No load is committed after which two rows of one source, in one table, have the same key.** No flag changes that. Loads that name no source count as one source.

- The command refuses a file that has a key twice.
- In a trial, every bucket reads the keys of *all* of the load's parcels, and looks for them on all of the table's days. A stored row that the load neither removes nor repeats stops it.
- The catalog commits a load only [directly after the loads of its trial](loads-that-do-not-collide.md#the-rule), so two loads can't each bring the key.

A span is stored once in each of its years, so there an equal row of another year is no second row.

A repeated `--correct` removes the rows that its first try stored, since they have its patients, keys and days. So it doubles nothing.

| Option | Why not |
|---|---|
| A correction removes the key's row wherever it is | It could free a place on any day, so it would have to fold all days. One patient's row would also decide whether another's is stored, which [the argument for privacy](applying-loads.md#why-it-is-safe) forbids. |
| Keep the key within its patient, for feeds that number each patient's visits from 1 | A moved visit and a new one are then the same bytes. Such a feed can export the patient's ID and the number as one column. |
| An index of keys, in buckets by key | A load would ask one bucket for each key. But it is a second kind of stored file, which merging, cutting, repair and erasure must all keep in step. |
| **Stop the load** | Chosen. What a committed load stores is as before, so privacy is untouched. |

Between a named source and the rows without a source, only an equal patient and key stop a load, and `--repeats skip` overrules that. Two hospitals may well each have a visit 4711.

## Cost

A bucket keeps 8 bytes for each of a table's newest 16 million rows, sorted, until its next merge. They give the days that are worth reading. Older runs are decoded by each trial, so beyond
16 million rows in a bucket a trial's time grows with the table. A trial also needs every segment of the table, so a lost one stops all of a keyed table's loads until it is restored. A table without a key pays nothing.

## Spellings

On a real cluster, a key with a zero-width space after it was another key, so its correction was added and the old row stayed. So were `v17`, `V0017` and a UUID in braces, and a join on such a column missed them.
A column of IDs is now folded as patients' IDs are. Two keys that differ only in case then stop a load, where a second spelling used to count twice in silence.

## On seven nodes

One source had 9 million rows over 700 days, with three copies of each bucket, on a machine at a load of about 100. Eight corrections each gave one of its keys to another patient, up to 23 months away, and all eight stopped.
The first load took 5.5 s, and the same file again 15.8 s, in single runs. The search's share of that was not measured.
