# Half a folder

## The problem

A folder's tables are committed one by one. On new days that is harmless, since a job is refused until each table that it reads has them.
But a folder that replaces or corrects loaded days could be seen half done. A test changed three patients' year of birth and their fills, and stopped the load after `person`.
A join then counted three patients whom neither export has, and was charged for it. A job in the queue could meet the same state.

## The options

| Option | Why not |
|---|---|
| One catalog entry for all tables | Each commit is tried against the rows and the limits that the earlier ones leave, so all would have to be tried as one load. That is a new kind of load in every bucket. |
| Close the dataset, as a payment for lanes does | Every job would stop each night, also on days and tables that don't change. |
| A note in the answer | The answer would still be wrong, and paid for. |
| **Each commit names the loaded days that later ones will change** | Kept |

## Why no charge pins a mixture

A charge pins the newest load of its days that its shard knows.

1. If that is the load that the job's own node saw, the node has checked the plan against the tables still to come. It refuses with 503 a plan that reads one of them on such days, together with any other table.
2. Otherwise, and for every waiting job, the shard's leader makes the pin. It makes none while the catalog has such days unfinished, or while it lacks a later load of them. It knows no tables, so it also holds back a job that reads only one.

At first the source's next load replaced the list. A tester showed that the next night's extract then let the mixture through for good. Now only a load of those days takes them off it, and only a replacement if one was due.
The status and an alert name what is left after a minute. A source's own token can't start such a wait, since one hospital could then stop everybody's jobs. Its folder can be seen half done, as a late source's days can.

## New Year

A span is stored once for each year, so a new year needs the spans that are still open. A folder with `--append` or `--correct` now replaces its tables of spans on that one night, and the usual guard stops it if the file lacks a stored span.
Carrying stored spans over in the buckets would also serve an extract that has only the changes. It is not built.

## Settings that the rows can break

`overlap: false` and `domain` bind no price: [bounds read only the program](one-row-for-each-patient.md), and groups come from the vocabulary. Rows that break them do change an answer, which counts a row once, or a concept as NULL.
Each such answer has a note, and the load's report now lists the lines. A stop would [show analysts one patient's rows](stops-that-leak.md). Overlaps between two files are not found.
