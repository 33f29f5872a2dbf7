# Telling rounded IDs from sound ones

## The problem

A rounded ID has the right form, so only its digits can show what happened. Release 0.3.0 asked for 20 bits of evidence, and six rounded IDs passed.
The next rule asked each file for one ID that rounding could not have made. On a cluster it failed in both directions.

| 500 patients are loaded, and then again | One sound ID clears a file | Odds (chosen) |
|---|---|---|
| with 8 digits, through pandas' `float32` and back to integers | 837 patients | Stops |
| with 16 digits, through R's `read.csv` or a `float64` | 526 | Stops |
| with 10 digits through `float32`, and some rows of `9999999999` | 984 | Stops |
| likewise, with every second row sound | 750 | Stops |
| likewise, all rounded, with `P` put in front | 1,000 | Stops |

The first two passed because a float leaves the smaller numbers of that length as they are, and those cleared the file.

| Sound nights of 1 to 4 rows that stop, of 365 | One sound ID clears a file | Odds |
|---|---|---|
| 7 digits | 15 | 0 |
| 8 digits | 40 | 0 |
| 20 to 30 million | 97 | 0 |
| 9, 10, 16 and 19 digits | 7, 1, 6 and 1 | 0 |
| Hashes written as UUIDs | 3 | 0 |

A steward who is stopped every fourth night puts `--trust-ids` in the script, and then nothing is checked.

## The rule

Each kind of damage leaves a sign, which one sound ID in N has too. An ID that the damage would spare is ignored, and so is one that came before. An ID with the sign multiplies
the odds by N, up to 10,000, and one without divides them by 100. A file stops at odds of 1,000 if no ID lacks the sign, and at 10^12 anywhere.

## What no rule can tell

The file with the one ID `4000000000000010` is both a sound export of that patient and a rounded export of `4000000000000017`. A rule that stops it stops a tenth of all sound files of one row.
So the threshold only trades one error for the other. Two such IDs pass, and so do nine even ones just above 2^24.

Likewise, a file in which half of the IDs end in `00` may be half rounded, or may list families whose first member has the suffix `00`. With every second row rounded, IDs of 7 and 8 digits
still load, and so do those of 9 after a `float32`. IDs that all go up in tens are stopped, since a stop can be undone and a split patient can't.

**Checked** by a second reader. The argument is sound, given that a sound file of a few rows loads without a flag. Two attempts to break it:

- *The cluster knows more than the file.* It could be asked whether one of the nine IDs that round to a new one is stored. But a counter's IDs are neighbours, so that is true of most sound ones. And the rounded ID may
  come first, or be the only spelling ever seen of two people. Both histories then still send the same bytes.
- *Stop both.* That ends the error, and stops one in ten sound files of one long ID, as the table above shows. Scripts would then carry `--trust-ids`, which also hides the large cases.

One miss was outside the argument. Past a file's first 4,096 lines only every 61st ID was weighed until one showed a sign, so 15 late rows from a spreadsheet passed in most places. The start of any run of eight even
IDs is now weighed too. A shorter run there still passes unless the sample meets it. Weighing every row would catch runs of three to seven with the plainest signs, and was not tried.
The test for even runs cost nothing that showed: `BenchmarkRead/csv` took 34.5 and 36.0 s of processor time before, and 34.9 and 35.9 s after.

Release 0.5.0 [catches some of those runs, and two IDs of 16 digits](bugs/few-midnights-and-rounded-ids.md).
