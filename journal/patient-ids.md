# One patient, several spellings

The cluster keeps only a keyed hash of each ID. Two spellings of one ID double that patient's share of every answer, and the
privacy bound no longer holds. Rounded IDs do the reverse: 200 patients with 18-digit IDs became 3. Both were silent. R writes
100000 as `1e+05`, databases differ in the case of hexadecimal, and a data frame turns IDs into doubles once one is missing.

The second half of this story, which replaced the search for twins, is in [declaring in place of guessing](declaring-files.md).

## Joining spellings without splitting stored patients

My first plan was simply to spell more IDs canonically. But release 0.1 hashed `1e+05` and `00013D2EFD8E45D1` as written, and a hash
can't be respelled. Any new rule splits those patients between old days and new.

| Option | Outcome |
|---|---|
| New rules for all | Splits every stored patient with an upper-case hexadecimal ID. |
| Old rules for all, and refuse two spellings in one file | Two nightly files still split a patient, for ever. |
| Send both hashes, and let the cluster join them | It would need an index of all stored patients, and still not know a third spelling. |
| Number the rules in the schema (chosen) | New datasets are right across loads. Old ones keep every hash, and refuse what one load can show. |

The test's expected hashes were printed by the code of release 0.1.0. What remains: in an old dataset, hexadecimal in one case tonight
and another tomorrow is two patients, and so are `p17` and `P17` in any dataset, if they never meet in a load.

## Case

Folding all case would merge different people wherever IDs are in base 62. So only long hexadecimal is folded, and other IDs that
differ in case stop the load. A set of all IDs would find them, at a cache miss for each row. Instead only IDs whose case differs
from the first ID's are remembered, which in an ordinary file is none, and the rows are searched only if there are any.

## Rounding

`1e+05` is exact and `1.23457E+15` is not. No rule on the value tells them apart, but the writer's habits do: R uses the short form
only where it is shorter than the number, and spreadsheets write a capital E and six digits. Added zeros are trusted only in R's
and Java's spellings, below 10^15. One gap is known: `%g` writes 100000000001 as `1e+11`, just as R writes a true 10^11.

I had assumed that rounded IDs always show an exponent. But a double can be printed in full, as 880000000000123008, and a spreadsheet
in number format writes 880000000000123000. One such ID proves nothing, since one sound 18-digit ID in 128 is a double. A file is
refused if every long ID is one, and chance would explain that less than once in a million. IDs with zeros in their low bits by
design can trip this, which is what `--exact-ids` is for.

## What the checks cost

`go test ./internal/ingest -run - -bench Read -cpu 2 -rows 1000000`, in million rows/s, medians of five runs on a machine so busy
that runs differ by 20%. CSV seemed to lose about 5% to the checks (2.12 to 2.01), so a small table of recent short values now stands
in front of each category's map, which a profile showed at 6%. With it:

| File | Before the checks | After |
|---|---|---|
| CSV | 2.12 | 2.14 |
| Gzipped CSV, with a newer `klauspost/compress` | 1.52 | 1.91 |
| Parquet | 2.20 | 2.28 |
| An export with UUIDs and a patient file | 1.80 | 1.76 |

Only the gzip row differs by more than the noise.
