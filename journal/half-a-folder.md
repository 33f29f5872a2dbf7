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
The status and an alert name what is left after a minute.

## A source's folder

At first a source's own token could start no such wait, since one hospital could then stop everybody's joins. A test showed what that cost: a join counted three patients of neither export, both when the
sender stopped and when a guard held one table and let the others through. A steward's folder with `--source` had the same fault on days that were new to that source, which another source had made readable.

| Option | Why not |
|---|---|
| The catalog holds every table until the last has come | A hold is kept for good and raises an alert, and 200 sources would make 700,000 a year. |
| One request commits all tables | The node can crash too, and a token can make its own later table fail. |
| The token names later tables, and nothing more | An ordinary stop of its third table would hold up all joins until a steward wakes. |
| **It names them, and the nodes hold its tables together** | Kept |

- The first commit brings the later tables' tickets and requests. The node tries each as if it came first, as a steward's command does. If a guard would stop one, the first is held.
- Each later commit names the load before it, and is held if that one is. A steward accepts them in order, and joins wait from the first acceptance to the last.
- A token that stops half way does hold up joins. That costs time and no answer. `ration source held` lists the folder, and `ration source dismiss` ends the wait, so no source can keep it up.

**The token learns nothing.** [Its rule](what-a-token-is-told.md#the-argument) is that a reply is the same whether a load is committed or held. Both new rules only turn a commit into a hold, after the load's own trial.
All later tables are tried whatever the earlier ones showed, and the token hears only a refusal that their own commits would give it. No check that it hears of reads the list of unfinished tables.
The test of two clusters with different rows now sends such commits at random.

**Costs.** Joins wait while any source's folder is being committed. At first a new job got 503 at once, which failed 106 of a tester's 181 joins in psql while folders came back to back. A request now waits up to 15 seconds for the rest.
One held table now holds its whole folder, and with it each later folder that appends to the same table of patients. During an upgrade from 0.5.0 no commit can name later tables, so the command refuses a folder that would need to.

## New Year

A span is stored once for each year, so a new year needs the spans that are still open. In 0.6.0 a folder with `--append` or `--correct` replaced its tables of spans on that one night. [That lost spans](years-of-spans.md), and a load now keeps its kind.

## Settings that the rows can break

`overlap: false` and `domain` bind no price: [bounds read only the program](one-row-for-each-patient.md), and groups come from the vocabulary. Rows that break them do change an answer, which counts a row once, or a concept as NULL.
Each such answer has a note, and the load's report now lists the lines. A stop would [show analysts one patient's rows](stops-that-leak.md). A table's files are read as one, and since 0.7.0 a load also counts its overlaps with stored spans.
That changes only the report: a test gets the same answers whether overlapping spans came in one load or two. A join to the span that holds a date counts a row once, and a sum over spans counts each, as in PostgreSQL.
