# What a load makes cold

## The problem

A segment's file is named by its hash, and a node keeps columns in memory by that name. A load wrote a new file only if it changed a row. So the next job was slow only then: it read the columns again, or was sent to a keeper
while the other holders copied the file. If a load had one patient's late rows, that showed whether they were kept. If one patient was erased, it showed each table and period in which they had had rows.

## The rule

**Every entry in the order of loads gives a new file to each segment in its range, in every bucket, and to no other.** The range is public:

| Entry | Its segments |
|---|---|
| A load of any kind, corrections and deletions too | Those of its table that have one of its days |
| An erasure | All, of every table |
| A retirement | In every table, the one that it leaves with only some of its days |
| A reclaim | None |

The segment's header holds the entry's random ID as its *stamp*. So the file has a new name even if its rows are the same.

## Why nothing else follows from the rows

| What a job can find cold | It follows from |
|---|---|
| A column in a node's memory, the header, the arrays of a table of patients | The file's name. Each belongs to one copy of one file. |
| The system's cache of the disk | The same, since a new name is a new file. |
| Which holders can scan before they have copied the checkpoint's files | Which names are new |
| A running total | The catalog's last load of its days, as before |
| Other days, through `days_per_year` | Nothing. The limit drops only the load's own rows, and never a stored one. Scans don't read the record of kept days. |
| Other days, through a correction | Nothing. A correction removes only rows of its own days. |
| Other tables | Nothing. They share the patients' numbers, but a segment keeps the bound on those that it was written with. |

An earlier file's name could come back only with the same stamp, and no ID is committed twice. Every keeper has the ID, also in the trial, so all still compute the same bytes.
No format changes: the header already had those eight bytes, and they were always 0.

## Options for an erasure

| Option | Verdict |
|---|---|
| Rewrite only the patients' segments, and drop all of the dataset's columns from memory | The system's cache and the holders that lack a file would still show which are new. |
| Warm the new files before they are used | The same, and it needs twice the memory. |
| **Rewrite every segment** | Chosen. A day without the patients' rows is copied bit by bit. A list of a few thousand patients [rewrote most files anyway](erasure.md#what-is-rewritten). |
