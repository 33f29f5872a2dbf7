# Who gets a free answer, and how that is recorded

## The problems

- An analyst with a limit of 0 could repeat another's query and get its answer, since reuse never looked at limits.
- `ration audit receipts` took its jobs from the log of charges, so it never showed who was given an answer free.
- A job could pay although a better answer was stored. An answer was filed under its question, its mechanism and the way its cost was
  divided, and was described by one number: the sum of its scales. Each job translated its own needs into every other such file that it
  could guess. It could not guess another `min_group_size`, and a lower price for time needed yet another set of files.

## Reuse

An answer is now filed under its question alone, with the scale of each statistic. A job states, for each statistic, the widest Gaussian
scale and the widest Laplace scale that are as accurate as the noise that it would buy. It takes any answer that is within those limits.

Reuse is safe whatever these limits are: it repeats a stored answer, and the choice depends only on requests and settings, never on rows.
The ledger only compares numbers from the log, so replicas agree. A node sends the new fields only once every node is upgraded.

Answers of earlier releases stay under their old fingerprints, which are hashes and cannot be filed again without planning each stored request.
So a job also searches the old fingerprints, at most six, and the ledger reads those answers' scales from their records. In that search
the limits are those that the job's offer bought under 0.3.0, so that a repeated request stays free.

What is left:

- A question keeps 64 answers, of which none is better than a later one. Without a bound, an analyst could make each charge rewrite an ever longer list.
- Answers that were paid for under `--reuse off` before 0.3.0 were never filed.
- A job that is planned before the last node is upgraded searches only its own old fingerprint.
- The ledger keeps the comparison by one number, for jobs that 0.3.0 has logged or queued.

## A limit of 0

The search finds nothing for an analyst whose limit is 0. Quotes, new jobs and waiting jobs all use that search, and the log repeats it when it applies
a decision, so the rule binds from the same entry as the limit. An analyst who has merely spent a larger limit still gets free answers.

## The record

| Option | Cost for each free job | Covers earlier releases | Complete |
|---|---|---|---|
| A second hash-chained log | A hash, a write, and a line in every export | No | Yes |
| Each analyst's list of jobs | None | Yes | Not while an index lags |
| Reading each home's final records | None | Yes | Yes |

The last was chosen, without measuring the others. A free job's record is committed before its answer is sent, and is never deleted. Its receipt
is signed and names the paid answer, which both verifiers already check. No chain covers the list itself, so only an analyst's own copy can show a free job that the ledger lost.
