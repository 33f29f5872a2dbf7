# Working an answer out from a paid one

## The problem

An analyst who had paid for the visits by diagnosis paid again for its top ten, for one of its rows, and for the same columns under other names.
Reuse compared the words of two queries. In psql, printing the top rows with `ration.error` set and then collecting them paid twice.

## The design

A paid answer is *whole* if it shows every group, and every aggregate as it is. An *excerpt* is an answer that a node works out from one whole answer, which is its *source*.

1. A home files each whole answer under a second fingerprint. That covers the days, the scan's conditions, its keys and its statistics, each in a fixed order, and nothing of how they are shown.
2. A new job brings the fingerprints of the whole answers that would hold it: its own scan, and that scan with one condition such as `sex = 'F'` turned into a key.
3. If the job cannot reuse an answer as it is, and a whole answer is as accurate as it asks, the home names that answer to the node, and logs nothing.
4. The node reads the stored answer, plans its query, and compares the two plans. It works the excerpt out, and sends the job again with it. If any of that fails, it sends the job as an ordinary one.
5. The home logs the job as reused, with the excerpt and its source, if the search of step 3 still finds that source.

## Privacy

**Nothing new is released.** An excerpt is computed from the bytes of an answer that was charged and stored, from that answer's request and noise scales, and from the new request. It reads no row and no seed, and draws no noise.
So its content, its size and its time are functions of what was already paid for. Whether a job gets one follows from requests and settings, and from whether a stored answer could be read or was too large.

**Who may have it.** Step 3 is the search that reuse uses, on other keys. So under `--reuse off`, with `--reuse=false` and with a limit of 0 it finds nothing. Under `own`, and for answers that were paid for under `own`, it finds only the analyst's own.
The key covers the version of the data, so a load ends it. The log repeats the search in step 5, so a change of settings binds from the same entry as it does for reuse.

**Access.** The new job's own SQL has passed the access rules. An excerpt holds only the values that this SQL asks for, and its notes are those of its own plan and data.
The source's scan has the same conditions, keys and statistics, but for one key on a column that the job's own condition names. So it reads no column that the job does not.

**The receipt** is that of a reuse, with one more field. It shows the source's cost, noise, slice, nonce, plan hash and request hash, and the hash of the source's answer. It names no analyst and no job but its own.
The hashes let somebody test a guess at the source's words or numbers. Those numbers are ones that the same analyst may ask for free. As with reuse under `anyone`, a free answer shows that somebody has asked a like question.

**The audit.** Both verifiers require that an excerpt has no charge of its own, that its seal is that of a whole charge in the export, and that this charge paid for the answer that the receipt names. They do not repeat the arithmetic.

**In psql** a session may cut a top ten from the analyst's own whole answer, which it has just been given. That is arithmetic that the client could do, so no setting forbids it.

**An offer of a coarser answer** tells the scales of answers that the same search would find at some lower accuracy. An analyst could learn them from quotes already.

## A second reading

The argument for privacy held. Five ways to a wrong answer were checked against the code, and it has none of them: a job's own limits, which apply over all groups; codes that were added between the two plans; labels
from a lookup that is hidden; the intervals of picked rows; and percentiles. A mean that was cut to its bounds seemed to break the search for its count. It does not, since its interval is worked out from the cut value too.

## Options

| Need | Taken | Set aside |
|---|---|---|
| The numbers to work from | Those that the stored answer shows. It needs no new storage, and a restore has it. | Storing every noisy statistic beside each answer. A top ten could then be a source too, and so could variances. But it doubles the answer store, and a top ten of 70,000 codes would keep 70,000 numbers. |
| Finding the source | The home's reply to the submission itself | A read before each job, which would add a round trip to every job that pays |
| Telling that two queries agree | Their scans: filters and keys as sets of codes | Their words. `age > 17` and `age >= 18` would differ, and so would dbplyr's subqueries. |
| Wider intervals for a picked mean | The least count that gives the interval shown. In the test they are within 2% of those from the true statistics, and never narrower. | Leaving means out |

None of the others was built. Fingerprints cost a job 11 to 18 µs, on a machine at a load of 100, and nothing under `--reuse off`.

One row has a slice and its whole answer has none, so the same ρ pays a little less for time and buys a little less noise. A job that gives ρ or ε for some rows therefore accepts 1% more noise. One that gives an error gets no such allowance, and nor does one that offers more than the whole answer paid. The quote shows the excerpt's own errors.

## What a second reader found

They found no leak, and five ways to a wrong answer.

| Way | Why it does not happen |
|---|---|
| With a job's own limits on a patient, `WHERE sex = 'F'` is not a row of `GROUP BY sex`. | Such a job runs a program, and those have no fingerprint. |
| The source was planned before a column gained values. | The fingerprint covers every declared value of the table. |
| Equal scans have other labels, perhaps from a hidden lookup. | Groups are matched by number, and the job's own plan labels them. |
| Picked rows need wider intervals than the stored ones. | They are worked out again from the noise's scales. |
| A shown mean or variance is rounded or clamped. | A mean is copied. Variances and percentiles have no excerpts. |

## psql

A session already ran the whole query for one that ends in `LIMIT`, unless noisy values picked the rows and either intervals or `ration.error` were set. It now always does, and works the top rows out itself.
Under `ration.error` the whole query is asked at the smaller error that the top rows need. Either query first looks whether the analyst has paid for the other, so both orders pay once, also with reuse off.

## Large excerpts

Since 0.6.0 these are [stored as bytes](large-free-answers.md). This section describes what 0.5.0 wrote, which is still read.

A record of the ledger takes 256 kB. For a larger excerpt it has a *recipe*: what a charge would pin of the job's plan, the notes, and the excerpt's hash. Each read plans both jobs as they were logged, and works the excerpt out again.

- **Privacy** is as above, since that reads the same two things as the first time.
- **A retry has the same bytes.** The whole answer is stored for good, both schemas are named by revision, and the notes, which depend on loads, are in the recipe. No rows are needed. A result with another hash is an error, and is never sent. So from now on a change to `query.Plan.Excerpt` takes a new sampler.
- **Nodes of 0.4.0** would send a recipe as the answer, so none is written until every node is upgraded. Until then the job pays, as its quote says.

A higher limit would put megabytes on a shard's loop for a free job. The answer store computes a lost answer again from its seed, which an excerpt lacks.

## A waiting job after an update

An update that adds a value renames every answer that reads the column. So before its home tries a waiting job, the node plans that under the newest schema too. If both plans are plain scans with the same words, lookups and groups, and both rule out each added value, they have the same answer on any rows. The job then also searches under the later names. It is still charged and filed as it was first planned.

## What is left

- The job must have all of the source's aggregates, and no others.
- Cohorts have no excerpts outside psql, since a derived table's columns mean nothing outside its plan.
