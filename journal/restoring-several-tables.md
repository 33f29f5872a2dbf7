# Restoring lost days of several tables

## The problem

A patient's kept days are shared by all tables. If the record of them is lost, `--restore all` rebuilds it from a file: [each lost day counts against the patients whom the file has on it](bugs/restore-after-late-rows-passes-day-limit.md).
A load has one table's file, which can't show who was kept in the others. So several tables allowed only `--restore some`, and [a trial](trial-of-the-manual.md#a-lost-list-of-erased-patients) got none of 368 days back, though it had every file.

## The rule

**No row is kept until every table's file has been counted.**

`--restore prepare` counts the lost days against the file's patients, just as `--restore all` begins by doing. It changes no row, and the days stay lost. Each bucket notes that the table is prepared.
`--restore all` goes on only if every other table that has days, and was ever loaded, is prepared. It counts its own file, ends the loss of the record, and stores its rows. The other tables are then loaded as usual.

## Why it is safe

Let *K* be the lost days on which a patient was really kept, and *D* those that now count against them.

| Need | Why it holds |
|---|---|
| *D* includes *K*. | A day in *K* had a row in some table with days. The steward's word, as for one table, is that this table's file has that row. That file is counted before any row is admitted. |
| No row is admitted earlier. | While a bucket lacks a record, it refuses every load but these, erasures, retirements and reclaims. None of those admits a row, or takes a day out of *D*. |
| A preparation can't go stale. | It must cover all of the bucket's days that lack a record. No table gets a row until the restore ends. A further loss, which may add days or take *D* away, clears the bucket's notes, and so does the end of the restore. |
| Later loads keep the limit. | They count all of *D*, as they do for one table. |

So a patient gets exactly the days that one table with all the files' rows would give, whatever the order of the tables. If a file lacks rows, the excess is [the one that is stated](../docs/privacy.md#limits) for one table.

For the catalog and the ledger a preparation is like a reclaim: it creates no day, frees no place, and folds nothing. Whether a table must be prepared follows from the loads' ranges and from which files were lost.
It numbers its patients as any load does, and only a steward can send it or see its counts.

A table of patients uses none of a patient's days, so it needs no preparation.

## Options

| Option | Why not |
|---|---|
| One load with all tables' files | Tickets, parcels, guards, reports and the catalog's entry all have one table. |
| Store each table's rows at once, and drop what doesn't fit when the last has come | One pass would do, but rows would be dropped after their load's report, and outside its bound on losses. |
| Let each table keep what fits so far | A later file can add days to *D*, and the earlier rows then pass the limit. |
| Take the steward's word that all tables are prepared | A forgotten table would expose patients. The notes cost eight bytes for each table, during a restore only. |

The price is that all files but one are sent twice.

## A trial

Four nodes had three tables of a year, each with about 3,000 rows of 3,000 patients, under 12 days a year and a burst of 3. Every file of rows was deleted, and all nodes were killed between two preparations.

Of about 8,850 rows, 8,439 came back. The rest were of patients whose lost days don't all fit, as with one table. No patient had over 12 days in the three tables together.

A job on each table waited throughout, and then gave the count that its table's load had reported. For that, a lost day of several tables now stays out of reach until a manifest shows it whole.
A load of any one table used to end the wait, so a job on another could have been charged and never answered.

## A second reading

**The argument holds for unretired days, given the steward's word about the files.** It overlooked two things, which trials found:

- [Retired days](bugs/restore-forgets-retired-days.md) were in no file, so *D* did not include *K*. And a retirement during a restore barred every later load.
- A preparation's `--max-loss` became the public bound, as judged by rows that were never stored. An empty file lowered it from 95% to 2%. A preparation now leaves the bound alone.

The other trials had three nodes, 60 patients and up to four tables, with sources, erasures, spans, partial losses, repeated and reordered files, and kills between the steps.
The 40 patients whose days all fit got back exactly their rows. Nobody was read on more days than the limit, before and after the loss together. Both verifiers took the exports.

Restored rows belong to no source, so a source can't correct those days afterwards. That is so for one table too.

## What a restore brings back

With `all`, a file that gives each day as many rows as it had brings back the very days that were kept. For that, those days
must have one table, and the dataset must have had no erasure, retirement, reclaim or restore, and under 1,280 loads
in all. Finish any upgrade from 0.4.0 first.

Otherwise, if the lost days that count against a patient don't all fit the limit, nobody knows which were kept. So none of
them is kept, then or later. With `some`, a run of lost days that is longer than the burst therefore stays empty, and no
row just before or after it is kept until its patient has earned a day. The report counts those rows as dropped, so try
`--dry-run` first.

[Retired days](../docs/erasure.md#retiring-old-days) can't be restored. If their record is lost, they count against every
patient, as with `some`. So the first weeks after them can stay empty. If nothing else is lost, the status says
so, and a load of any day with `--restore all` ends the loss.
