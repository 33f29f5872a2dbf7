# When a load may take stored rows away

## The problem

Hospital A appended 300 rows to a day, and B 400. B sent its file again without `--append`, and A's rows were gone with exit 0. The guard stopped only a load that left a
day with under half of its rows.

## Options

| A load that doesn't append stops if | Misses | Stops needlessly |
|---|---|---|
| It leaves fewer rows, by any ratio | B's file is larger than the day | |
| The day has been appended to | A's load and B's both lack `--append` | A full export that has every stored row |
| Any stored row is not in the file | Nothing | Every correction. Scripts would then always give the flag, and it would guard nothing. |
| Some patient is left with fewer rows on a day | A and B have the same IDs | |

The rule is the third, with one exception taken from the fourth: a steward may change the values of a day that holds only their own plain load, as long as no patient loses a row.
The node that builds the block compares the rows, so the rule binds every client, and a load that another has overtaken is compared again.

One case remains. Two senders share a user, neither appends, and the second has a row for each of the first's patients. Nothing tells that from a correction, and the report
counts the changed rows. Named sources would end it. The same holds if both append and their rows are equal in every declared column: the second file is then, byte for byte, the first sender's
fuller export. In both cases the cluster gets the same requests from a sound history and from a wrong one, so no rule can stop only the wrong one.

**Checked** by a second reader. It is sound, and extends to two users who append: a colleague who sends the same feed's fuller export makes those very requests. A rule could stop both histories, but then every
overlapping night and every correction needs a flag, which the table above rejects. A declared [key](one-row-for-a-key.md) ends the case of appends, since two visits' keys then differ or stop the load.
The argument also shows more than was claimed. Even under named sources, two people with one ID are the same bytes as one person who went to both hospitals, so they count as one patient.

## Mistakes that can't be undone

A mistyped `--from` creates years of empty days, and misdated rows use up their patients' days. Undoing either is safe only if no job has read those days or ever will. A
charge pins a version on its own shard, which may lag behind the catalog, so a spend of zero at one moment proves nothing. Each shard would have to close the days in its own log, wait for its
holds to end and report no spend, before the catalog forgot them. That is a new commit protocol, and is not built for empty days. Patients' days [can be given back](reclaiming-days.md) without one.

A load now stops before it creates over 1,200 days ahead of the file's first row. The first rule, 300 empty days anywhere, caught a year that was off by one, but it also stopped
sound files that cover a part of three years. Files of 200 rows or fewer are exempt, since their gaps say nothing. Misdated rows within
the range that the steward named look like any others. If they later crowd out true rows, [the bound on losses](bound-on-losses.md) stops that load.
