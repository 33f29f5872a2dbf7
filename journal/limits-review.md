# A review of the limits, warnings and options

The question for each was whether it hides a wrong result, a loss or a leak under default settings.
The pages on loading, files, schemas, erasure, SQL, cohorts, slices, shared tables, access, PostgreSQL, the vault and losses were read whole, as were the analyst's page and the limits of the privacy argument.
The README and the pages for operators, stewards, auditors and the API were searched for warnings. In `--help`, the long texts and the switches were read.

## Those that hid a bug

| The manual said | Now |
|---|---|
| Erase patients again if their list is lost. | [Nothing loads until the list is restored.](erasure.md#if-the-list-is-lost) |
| Expect your sources, or a new year lacks their spans. | [Such a range is refused.](patients-and-enrolment.md#enrolment) |
| Don't change a dataset after a rollback. | [An update or a new source needs all files in reach.](regaining-loads.md#when-both-histories-have-changed-a-dataset) A lost reclaim is still a known issue. |
| A user with a lost user's number can read their jobs from before 0.3.0. | Those jobs are refused, and usage no longer gives the lost user's spend to the new one's name. It still counts against their limit. Numbers that never repeat would mend that, but the verifiers number users by counting them. |
| With the default allowance, jobs run as usual in an outage. | That was false for days that were just loaded. [A load now waits for their ceilings.](ceilings.md#a-new-days-first-ceiling) |
| No job pays for a load's work, or for whether it rewrote a segment. | This is a leak, and is now a known issue. It is not mended. |

## Known issues that stay with no proof

| Issue | Why |
|---|---|
| A segment's size in pages | The reserve could pay for it only with [about 900,000 spare rows in each segment](breaking-the-arguments.md#the-reserve-it-pays-for-what-it-lists-and-not-for-a-segments-pages). A layout by day would end it, and is a new format. |
| Whether a load rewrote a segment | Rewriting every segment in a load's range would end it for loads. An erasure would have to rewrite the whole dataset. |
| A lost reclaim | See above. |
| A misspelt value in an aggregate | The answer is right, and its note names the value. Refusing it takes one line, but release 0.3.0 promised that answer, and programs may rely on it. |

## A refusal shows a full slice

Let another analyst spend a day's whole cap on facility 1 in one history, and on facility 2 in another. A job about facility 1 must be refused in the first, or it passes the cap. In the second it fits, so it must run.
Its outcome therefore tells the histories apart, under any rule that lets two slices share a budget. By default, reuse shows what others have asked in any case.

**Checked** by a second reader.

## Limits that are no bugs

| Limit | Why |
|---|---|
| The loader of 0.3.0, an ID of another form, and one cast of a timestamp are refused. So are unknown queries of PostgreSQL's catalog. | Each gives an error, and changes and costs nothing. |
| The report counts a span only in the year that dropped it. | Its copies in other years are stored. The bound on losses is for a table's rows, and never was for one answer. |
| A steward may work out the noise on a migrated dataset's sizes. | Stewards are trusted, and see exact counts in any dry run. |
| In a vault's outage, a revoked user's waiting jobs may be charged. | The revocation fails, so it has promised nothing. The cap holds, and nodes that reach the catalog refuse the tokens. |
| In an outage, changes of the catalog wait, and so do jobs beyond the ceiling. | Otherwise a restore would undo a confirmed change, or give budget back. |
| A vault whose writes take over a second confirms no change. | That is an outage, and the error says so. |
| A second restore, or a rollback before one, can write off too much. | That errs towards the cap, and loses no row or answer. |
| Packs of answers are never merged. | It costs only objects in the vault. |
| Three accounts can take a day's advance, and a load ends free reuse. | Both decide who gets budget, within the cap. |
| The price of time is measured, and was passed on an overloaded machine and by day blocks. Charges of 0.3.0 left no reserve. | These are stated assumptions of the guarantee. No test of a time can be made to fail reliably, and old charges can't be taken back. |
