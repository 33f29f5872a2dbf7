# Files: declaring in place of guessing

**Problem.** About 40 ordinary files loaded wrong with exit 0, and about 20 valid ones were refused. Most came from a guess that had been added to
fix an earlier file. The options below were judged by counterexamples, not built.

| Guess that went | What it misread | Rule now |
|---|---|---|
| Pad a short row, and forgive an empty extra field | An unquoted comma shifted values: a mean of 900 read 493 | A row has the header's fields |
| Quoted line breaks are fine unless the lines look like records | 20 of 300 rows; and a valid address was refused | `--multiline` |
| The delimiter shows the decimal mark | `1.250` with tabs was 1 | Only other numbers show it, or a flag |
| A category matches in any case | Two Read codes became one disease | `ignore_case` |
| `1.5E7` is from Java, so it is exact | SAS writes rounded IDs in the same way: 90 patients became 30 | `--exact-ids` |
| The widest row is the header | A name in a title reached a public schema | It must name the patient or the day, above a row of data |
| Twins within one load | Nothing caught `p17` tonight and `P17` tomorrow | One form, kept in the catalog |

## How much dirt stops a load

Stopping at every unreadable value is the simplest rule, but 60 million rows always hold some, so every script would carry
`--allow-bad-values` and lose the check. Stopping only at a lost column lets `> 89` in a quarter of the rows through. The line is at 1 in 100,
and 5 rows. An undeclared category stops at once, because a new code starts rare and matters most then.

`-9` for missing can't be told from a refund. So negative numbers and all nines, when out of bounds, are counted apart, and stop the load if there are many.
It is still a guess, but one that can only stop a load and never change a value.

## The form of an ID

| Option | Why not |
|---|---|
| Fold everything: case, punctuation, zeros, known prefixes | `1-11` and `11-1` merge, as do base-62 IDs. The list of prefixes never ends. |
| Named forms (number, UUID, text), each with its own spelling | A first load of hexadecimal IDs that happen to be all digits would fix the wrong spelling for good. |
| **One spelling for all, and a form that only admits or stops** | Chosen. A wrong form can be widened later, since no hash depends on it. |

The one exception is `--exact-ids` on the first load, which must turn folding off for good. A later load can't, and stops if it would matter.

The form is a set of shapes: punctuation, case, length, padding. Two shapes may be in one dataset only if they can't be two spellings of one
ID. Length is there for hexadecimal, where some IDs have no letter by chance. The same check, on the old spellings, serves datasets of
earlier releases, so their search for twins could go. It can't see that `MRN17` and `P17` are one person.

The form comes from the rows, so it is kept beside the hash key and not in the public schema.

## Rounded IDs

The check used to look at a whole load, so one sound file in a folder hid a rounded one. It now looks at each batch of 512 rows, and needs no merging.
I assumed that a program prints a float either with all its digits or with the fewest. DuckDB mixes both in one file (`410052350.0`, `410052384.0`),
so each ID may be either. A single ID of 2^53 then counted as 30 bits of evidence for a 32-bit float, so one ID now counts for at most 10.
