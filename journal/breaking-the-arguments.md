# Trying to break five arguments

This reading followed [the second one](trial-of-privacy.md), and took up what that left open. Each section gives a verdict.

## Codes that are newer than a job: broken, and mended

A job that waits across `dataset update` keeps its schema, and a cohort program read every added code as one number. Only comparisons had been mended. Four more forms were wrong in a test of three patients:
`GROUP BY` and `PARTITION BY` merged two new codes, `RANK` tied them, and `DISTINCT upper(code)` made them NULL.

| Option | Verdict |
|---|---|
| Guard each operator, as comparisons were (251c6831) | Every new operator could forget it. That guard also hid `<>` from the executor's search, which then tested all pairs and needed a guard of its own (f54c6d2d). |
| Give each new code its own number | The price rests on how many values a patient can have, and was fixed before the update. |
| Cancel the job | A weekly update of codes would cancel every job that waits for budget. |
| **The reader leaves out a row that has such a code in a column which it yields** | Chosen. Both guards are gone. The answer already had a note, which now says this too. |

The test is a few gates on planes that are read anyway. On 140,000 rows a table, the best of 200 runs took 4.9 ms with it and 5.1 to 5.2 without, in three turns. A selective query took 183 to 266 µs with it, and 189 to 303 without. Shifts rose by 1% to 2.4%.

## Tiny caps and huge results: both broken, and mended

A dataset whose day's cap the reserve would use up was created and loaded, and then refused every job. Creating one is now refused below ρ = 5 × 10⁻⁷ a day, where the reserve takes 48%.

A top row of 2²³ groups was right as a count of rows, of patients and of a subquery's rows. It takes about 600 MB. But a pool counts any take as at most a fifth of itself, so four such jobs ran at once.
With eight analysts, a node of 1,024 MiB and an almost empty cache peaked at 1,132 MB. A job that needs over half of the pool now runs alone among its kind, and the peak was 892 MB. These are single runs.
One such job still needs more than a node of 1 GiB has beside a full cache. Scans that a node runs for others are still counted as a fifth.

## The reserve: it pays for what it lists, and not for a segment's pages

| Size | Verdict |
|---|---|
| Areas of numbers | Holds. A threshold and its tests each have noise of scale *b*, a patient only raises the count, and a load tests it whether or not anybody is new. The sum of 4.5 is right. |
| Size classes | Holds. The sum over classes is *k*²/2,048 × 16/15. A [stated size](first-history.md) enters only by a maximum with a public number. |
| A scan's memory | Holds, from the price of time. The store may use the shift of a shorter range than the job paid for, but *n*·*d*² never falls as *n* grows. |
| A segment's pages | **Not paid for.** |
| Whether a load changed a segment | **Not paid for.** The manual's limits now say so. |

The figure of ρ = 0.016 for pages was for spare room with a deviation of 1,250 rows. That room now grows with a patient's rows. This is the exact loss of one segment's size at α = 4.29, if an analyst could read it exactly. It depends on where
the other patients' rows leave the next page, so the columns are over all 32,768 places.

| The patient's rows in the segment | Median ρ | Mean | 99th percentile | Largest | Largest chance of a size that only one neighbour can have |
|---|---|---|---|---|---|
| 8 | 0 | 2 × 10⁻⁶ | 10⁻⁵ | 10⁻⁴ | 4 × 10⁻⁶ |
| 40 | 0 | 10⁻⁴ | 2 × 10⁻⁴ | 0.19 | 5 × 10⁻⁵ |
| 320 | 2 × 10⁻⁴ | 0.002 | 0.009 | 1.1 | 5 × 10⁻⁵ |

So it is usually far below 0.016, and at the worst places far above. The noise has ends, so no share of a cap can pay for it: the last column is above any usual δ. One draw also serves all of a segment's pages, so an analyst
who watches it grow past one page learns about the next.

| A way to pay | Why it was not built |
|---|---|
| Laplace noise from the reserve | With 16 rows a day, its margin would be about 900,000 rows in each segment. |
| Gaussian noise, fresh for each page, from 1% of the cap | About 50,000 spare rows in each segment, and that share again for each page that a segment grows by. |
| Lay out tiles so that a job touches only its own days' bytes | This would remove the size from a job's time. It is a new format. |

## Access: holds

Another 50 statements tried to reach a hidden column or table: natural joins to `unnest` and to a series, whole rows, positions under `UNION ALL` and `ROLLUP`, scalar subqueries, aliases in `HAVING`, folded names, and a `WITH` that shadows a table.
Each was denied or refused, but for a count of patients over `DISTINCT *`, which does not depend on the column. These went to the check itself, and not through a door.

By reading: a lookup can be restricted only as a whole, which the catalog enforces, and browsing passes the same check as a job. A shared table's summed column is always one of its axes, so hiding it hides that table.
A job that is charged and unfinished is checked like an answered one. The normal form quotes every name and text, so two trees cannot print alike by their spelling.

One bit gets out. A hidden column's name in a comment changes whether an answer is reused, if that column has gained values. That tells of the schema's history, and of no row or value.

## Erasure: consistent, but the answer was silent

The manual promises that no job which is *charged* after an erasure counts the patients, and says that shared tables stay. That is the right choice: ending them would have each day buy them again from the fifth of its cap that
is left, so a few nightly opt-outs would use up every day. But an analyst got a new answer, with intervals, that a paid job would contradict. Such an answer now has a note.

## Time in the cohort executor: nothing seen beyond the price, at a low power

By reading, each step that one row can cause has a random place: a page, a batch, a slab, and the room for the fullest shelf. A sort's passes follow from domains. Rows and the delay count alike towards a slice and a stint of 5 ms.

`bench/cohort-timing` then ran for 30 minutes on four clusters, each pinned to one core, with its data in memory. The machine's load average was 50 to 900 on 32 cores. The patient had 16 rows on every day that the limits allow.
The four queries were a fold, a radix sort, binary searches and pairs, over 1, 14 and 364 days, with the patient passing alone or among 3,000 others. A case fails if |z| passes what its jobs paid for by 4.6.

| Cluster | Cases | Pairs in each | Most by which \|z\| passed what was paid for |
|---|---|---|---|
| One node, a huge cap, the job's own time | 22 | 3,120 | 2.4 |
| The same, the longest wait of another analyst's jobs | 16 | 2,247 | 1.4 |
| Three nodes, (10, 10⁻⁷) | 2 | 1,448 | 0.8 |
| One node with a planted spin of at least 500 ns for each kept row | 6 | 9,203 | 22.9, over 364 days |

**The power.** The planted spin moved a year's job by 2,654 µs where 301 were paid for, and was caught. Over 14 days it moved 346 µs where 51 were paid for, which was just at the limit. Over one day, and by probes, it was not caught.
Without it, a year's patient moved the radix sort by 163 µs and the searches by 458, where 301 and 655 were paid for. The medians are known to about ± 200 µs on one day, where 11 to 28 are paid for. So this rules out steps of a few hundred
microseconds, and leaves smaller ones to `bench/patienttime`. Under the real cap the delay left ± 12 ms or more.

**Telling rows from the delay.** The proof assumes that a second request cannot. So another run timed each of a second analyst's first 20 jobs, beside a job of pairs for which the patient is priced at 1.7 ms. In 3,795 pairs no position had |z| above 1.9.
A probe took 4 ms on this machine, so that is a weak test, and it had no planted leak.

**A false trail.** The 14 cases of one day together had z = −4.3, as if the patient made a job faster. Each case had only 32 texts, and a node keeps plans in slots by a hash, so the same texts probably always lost their slot.
The benchmark now varies its texts. On three new clusters, 24 such cases of about 1,740 pairs together had z = +2.1 where 2.9 was paid for, and their spread was that of chance. Those runs took 3.5 minutes.
