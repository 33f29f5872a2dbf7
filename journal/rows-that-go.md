# Which stored rows a load takes away

## The problem

The guard on a source compared sizes: a day had to keep half of the source's rows. So 500 late rows replaced 1,000 stored ones, and an export that was cut short deleted 45% of a day. Any row of the same
patient passed for a correction, so February's member-months replaced January's. And a row that a load brought again drew lots with the new ones, so a fuller export evicted a third of the stored rows.

## The rule

Each stored row that a load removes is matched with a *successor* among the load's rows of the same patient:

| The stored row | Its successor |
|---|---|
| Any | An equal row |
| With a key | The row with that key, on any of the load's days, if it is stored |
| An event without a key | Any other row of that day |
| A span or a month without a key | One that overlaps it, [in any year](bugs/spans-were-paired-year-by-year.md). So a span may start later or end sooner. |

**A load stops if any row has no successor,** unless it has `--allow-fewer` or `--delete`. **A successor gets the place before any lot is drawn.** So a correction can lose its row only by moving it to a day with no room, and that stops too.

Spans are stored by the year, so a load that replaces them is refused if it ends before a day for which that year was loaded.

| Option | Why not |
|---|---|
| A higher ratio than a half | Late rows can outnumber the stored ones. |
| Stop at changed rows too | Every correction would need the flag, and [scripts would always give it](replacing-rows.md). |
| Keep the months after `--to` | The command also loads a year's rows that are dated after `--to`, so those would double if they changed. |

One case remains. Late rows without keys, of exactly the stored patients and at least as many for each, are the same bytes as a correction of the day.

## Why it is safe

A successor is found among one patient's rows, so nobody's kept rows depend on another patient's. It takes a place that the load has freed, the rivals are still cut to the free places, and every kind that frees a place folds its days.
So [the argument for applying loads](applying-loads.md#why-it-is-safe) holds as it stands.

Every copy must keep the same rows, also for loads that 0.4.0 logged. So a load's entry carries its `bucket.Rules`, which are 0 until every node has release 5. A load without a source used not to read what it replaced. Now it does,
unless its trial could not, and then its entry says so.

## A span that loses a year

A job sees a span by its first copy in the range. A span that lost its place in one year was therefore missing from all later years of a wide range, and only one year counted as a loss. Now it is dropped from those years too.
Moving its start to the first year with room would keep more, but invents a date, and a second append would store the span twice.

## A patient whom two sources send

A table of patients kept the first row and dropped the other. When the first source stopped listing the patient, they left every join, though the second still had them. Now each source's row is kept.
All but one lie on the day after the table's own, in the same segment, and no job reads that day. When the shown row goes, the reserve of the source that was named first takes over, in the same load.

The table still shows one row of a patient, chosen from that patient's rows alone, and it changes only with a load of the table. So [its argument](patients-and-enrolment.md#a-table-of-patients) holds. An erasure clears both days.
A replacement with no source and `--allow-fewer` empties the reserves. Keeping them [brought replaced rows back](bugs/deleted-patient-returns-with-replaced-values.md).
A note, or a stop that names the other source, would tell a token whom others have sent. Rows that 0.4.0 dropped come back only when their source sends them again.

## What a source's token is compared with

A token's rows were compared with all rows that have no source, and a stop told it whether one was equal. Five loads named a diagnosis. Hiding that one stop is not enough: a repeat is not stored, and the token's next load
shows whether it was, by lacking it. So a token's load is never compared with the values of such rows. To keep a renamed feed from counting twice, it stops on any day that a load without a source has covered. That follows from the list of loads alone.
`--beside-unnamed` says that those rows are another sender's. `--repeats keep` said so at first, but an append then doubled the token's own rows. `--repeats skip` can't say it, since a renamed feed gives that for its overlap with its old rows, which would then count twice.

At first its keys were not compared either. A visit that it sent again under a new day then counted twice, so [that stop is back](bugs/token-doubles-an-unnamed-visit.md).

A token can still learn whether its own row found room, and so [whether a patient was seen elsewhere](loads-that-do-not-collide.md#what-a-sources-token-learns). The stop on removed rows is one more way to ask that. It is kept, since rows that are lost can't be had back.

## A token and an erased patient

A token sends a row of one patient, and then the day without it. The second load stops unless the patient is erased. This is open. To answer alike in both cases, the nodes would have to do one of these:

| Option | Why not |
|---|---|
| Remember on which days a source sent an erased patient | That is a record of their visits, which the erasure is to remove. |
| Remember only how many rows a source sent, and stop if it sends fewer | The token swaps the patient for another, and asks the same with equal counts. |
| Never stop a token at removed rows | An export that is cut short deletes rows again. |
| Stop every token that replaces a loaded day | Every nightly overlap would need `--allow-fewer`, which ends the guard. |

No other design can do better. To stop the second load for that patient and not for a swapped one, the nodes must hold something that tells the two apart. Whoever has their disks can then put the same question, and learn on which days
the source sent the erased patient. So the exact stop, a true erasure and this secret can't all be had, and the first two guard against what can't be undone.

Each patient who was not erased costs the token one of its ten stops in a day, and auditors see those.

## Leads that were followed

| Lead | Result |
|---|---|
| A table of patients lost one source's rows with no flag. | A load with no source [took them over](bugs/unnamed-load-takes-a-sources-rows.md). No other way was found. |
| A resend wipes a new column. | [Fixed](bugs/added-column-is-wiped-or-doubles-rows.md) |
| Corrections outside the range are skipped. | [Fixed](bugs/correction-outside-the-range-is-skipped.md) |
| Spans that end before they start have no finding. | [Fixed](bugs/date-column-ignores-missing-and-map.md) |
| An append of spans races with a new year's load. | None, by reading: the years are checked again at the commit, against the loads that it directly follows. |
| A node that missed 1,280 loads keeps erased rows. | Mended before, by reading: the catalog keeps the IDs of forgotten loads, so their parcels are deleted. |
| A shard forgets retired days at a restart. | None, by reading: it drops a retirement's entry only once later loads cover all of its days, and only a later retirement can. |
| Nodes that wait for `disk new` stop merges. | Not seen: with one of three nodes waiting, the catalog still got one more entry after a load, as it does for a checkpoint. |

A random model of keyed spans from three senders found nothing in 1,350 loads.

**A feed with no source stops at each replacement while jobs see a named source's rows.** That stays, though [waiting rows no longer stop it](bugs/unnamed-feed-stops-at-waiting-rows.md). Such a load means all of the table's rows. If it replaced only those with no source, a steward's correction would wait unseen behind a source's row,
and [replaced rows would come back](bugs/deleted-patient-returns-with-replaced-values.md). The feed can take a name, or give `--correct --repeats skip`.

**A source that has left** [no longer loads its spans each year](bugs/source-that-has-left-loads-each-year.md).

## Cost

A source that means to remove a row needs `--allow-fewer`. A trial that finds keyed rows gone reads the load's parcels a second time. Until every node is upgraded, rows draw lots as before.
