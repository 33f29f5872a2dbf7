# A second sender with the same IDs replaced the first one's rows

**Found by** the testers of 0.3.0. It was a known issue of 0.4.0. This page has what 0.5.0 did. [Declared IDs](../whose-ids.md) have since mended the rest.

**How it showed.** Two hospitals each numbered their patients from 1, and loaded 300 and 400 rows of a day with no source. 400 were stored, with exit 0. The second file passed for a correction of every row, or with `--append` for their repeats.

**Cause.** Without a key, any row of the same patient and day is a successor, however little the two have in common. And an equal row is a repeat, even where all rows are equal.

**Fix.** A trial weighs the values (`bucket/strangers.go`).

- A correction changes a few rows, or a few columns. Other people differ in most of both. A file stops if it changes most columns in most of a day's rows, at least 20, and adds rows too. A smaller file stopped already, since it lacks rows.
- Where values vary, other people's appended rows are no repeats, so they are stored or count as losses. Where over 200 repeats are nearly all alike, their being equal shows nothing, and the load asks.

| Option | Why not |
|---|---|
| A flag for any load that changes or skips a stored row | It ends the loss, and refuses every correction and every overlapping night. Scripts would always give the flag. |
| A declared range of IDs for each source | These senders name no source. |

**What stays open.** A second file with just the first one's IDs is, byte for byte, a correction of every row. A small one is a correction by hand. And under any rule, two people with one ID are [the same bytes as one person](../replacing-rows.md) who went to both hospitals. Nodes of 0.4.0 gather no evidence, so the stops begin once all are upgraded.

**Cost.** A file that both rewrites a day and adds to it needs `--allow-fewer`. An overlapping append to a table whose rows are all alike needs `--repeats skip`.

A tester found that this also stopped `--correct` in a table of patients. The first stop is now only for replacements.

**Tests.** `TestCorrectionsOfPatientsAreNoSecondSenders`, `TestASecondSendersFileIsNoCorrection` and `TestRowsThatAreAllAlikeAreNotTakenForRepeats`.
