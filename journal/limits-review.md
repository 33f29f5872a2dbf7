# A review of the limits, warnings and options

The question for each was whether it hides a wrong result, a loss or a leak under default settings.
The pages on loading, files, schemas, erasure, SQL, cohorts, slices, shared tables, access, PostgreSQL, the vault and losses were read whole, as were the analyst's page and the limits of the privacy argument.
The README and the pages for operators, stewards, auditors and the API were searched for warnings. In `--help`, the long texts and the switches were read.

## Those that hid a bug

| The manual said | Now |
|---|---|
| Erase patients again if their list is lost. | [Nothing loads until the list is restored.](erasure.md#if-the-list-is-lost) |
| Expect your sources, or a new year lacks their spans. | [Such a range is refused.](patients-and-enrolment.md#enrolment) |
| Don't change a dataset after a rollback. | [An update or a new source needs all files in reach.](regaining-loads.md#when-both-histories-have-changed-a-dataset) A reclaim [needs a vault](regaining-loads.md#a-reclaim-needs-a-vault). |
| A user with a lost user's number can read their jobs from before 0.3.0. | Those jobs are refused, and usage no longer gives the lost user's spend to the new one's name. It still counts against their limit. Numbers that never repeat would mend that, but the verifiers number users by counting them. |
| With the default allowance, jobs run as usual in an outage. | That was false for days that were just loaded. [A load now waits for their ceilings.](ceilings.md#a-new-days-first-ceiling) |
| No job pays for a load's work, or for whether it rewrote a segment. | This is a leak, and is now a known issue. It is not mended. |

## Known issues that stay with no proof

| Issue | Why |
|---|---|
| A segment's size in pages | The reserve could pay for it only with [about 900,000 spare rows in each segment](breaking-the-arguments.md#the-reserve-it-pays-for-what-it-lists-and-not-for-a-segments-pages). [A layout by day](reading-only-paid-days.md) would end it, and is a new format. |
| Whether a load rewrote a segment | Rewriting every segment in a load's range would end it for loads. An erasure would have to rewrite the whole dataset. [Both now do.](what-a-load-makes-cold.md) |
| A misspelt value in an aggregate | The answer is right, and its note names the value. Refusing it takes one line, but release 0.3.0 promised that answer, and programs may rely on it. |

## Bugs that had no test

| Report | Cause | Now |
|---|---|---|
| After a restore, answers "have lost every copy". | The status did not know whether the vault had been searched. A steward could even acknowledge that loss, and the nodes then never fetched those answers. | The catalog's leader reports for how many missing answers it has read the whole vault. Only that many can be called lost, or acknowledged. |
| An update blames too few nodes. | It shared its message with loads. | It says that rows are lost or out of reach. |
| Some top tens of a sum are refused. | [A table's size is rounded up.](large-products.md#memory) | Mended |
| Erasures hold the catalog's memory. | [So did any load of all days.](many-loads.md#loads-of-all-days) | Mended |
| A source that has left must load its spans each year. | Whether its spans reach the new year depends on rows, so no refusal may follow from that. Going by the end of `ration source expect` would silently leave out the spans of a source that was renewed and is late. | A known issue. The fix is a load that copies stored spans into the new year. |
| A lost node's rows all go to one other. | 40 bucket groups with 5 copies on 200 nodes give each node one, and a group is never divided. So one of 199 nodes must hold two. More groups would cost each job more calls. | No bug: the manual has each disk left half empty. A new test checks that the nodes of a zone then differ by at most one group. |

These were each seen once, and no record was kept. So a cause below is one that can give the report, and is not known to be the one that did.

| Report | A way for it to happen | Can a test meet it by chance? |
|---|---|---|
| A quote promised 10⁻¹² too much. | **A bug, now mended.** `available` scaled up a price of time that had been rounded down. In 305 of 9,000 random pairs of costs, the dearer job put up to 43 × 10⁻¹² more on the base than that. A quote also reads whatever a leader has applied, and in that round one had lost its majority. That fits the report better, and is no bug, since a quote reserves nothing. | `test/together` sends jobs at `available`, and quotes again after one miss. |
| An erasure waited 100 s for the vault. | Most likely a load that the test had interrupted, as the manual allows. But there was also **a bug, now mended:** if the vault's cleaner could not read a manifest, it deleted nothing and reported no error. Its next pass could be an hour away, and now comes in 5 s. | Any that waits for an erasure could have, if a read failed just then. |
| A reuse was missed while disks were emptied. | A job pays if no copy of the answer can be reached, since one that fits must run. The manual now says so. | The fault tests' checkers never demand a reuse. |
| A `--delete` stopped for rounded IDs. | Such files are small, and three sound IDs all end in 0 [once in a thousand](rounded-ids.md). The load changes nothing, and `--trust-ids` passes it. | I found none. The check needs IDs of seven digits, and the fault tests' are shorter. Synthetic files have fixed seeds. |
| A job of a planted round ended unanswered. | Its reader lost access, which [cancels waiting jobs](all-features-together.md#where-the-checker-was-wrong). That is a known issue, with a test. | That reader now keeps its access. |

A job that is cancelled in an outage of the vault can still pay after a restore. Refusing to cancel in an outage would let it pay with no restore at all. Ending all waiting jobs at a restore would break the promise to every other one.

## A refusal shows a full slice

Let another analyst spend a day's whole cap on facility 1 in one history, and on facility 2 in another. A job about facility 1 must be refused in the first, or it passes the cap. In the second it fits, so it must run.
Its outcome therefore tells the histories apart, under any rule that lets two slices share a budget. By default, reuse shows what others have asked in any case. Since 0.5.0, [other datasets have no slices](bugs/refusal-shows-full-slice.md).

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
