# Reading files: on all cores, and without guessing

Figures are from a busy 32-core AMD EPYC virtual machine.

## Cutting a CSV file for many cores

A chunk must end at a row's end, and a newline may be inside quotes.

- Parsing from the start to find it puts the whole file through one core.
- Counting quotation marks is fast, but one stray mark (`5'11"` in a pipe-separated export) flips the parity for the rest of the file.
- Chosen: look backwards. An odd run of marks where no field can start leaves the parser outside quotes whatever came before, and
  in a quoted file the last closing mark is such a run. So the cut costs a few bytes of looking. A property test compares it with
  parsing from the start, at every cut.

What stays serial is reading, decoding and counting lines: 2.0 s of CPU for 60 million rows. Half a second of that is the
copying in the library call that handles byte-order marks and UTF-16, which isn't worth a bypass.

## Splitting fields

`go test ./internal/ingest/table -bench Split`, in MB/s on one core, two runs each:

| Rows | `encoding/csv` | Ours |
|---|---|---|
| Plain | 194 to 212 | 931 to 1,117 |
| Every field quoted | 280 to 291 | 811 to 1,013 |
| One quoted field | 294 to 301 | 949 to 1,185 |
| 100 unused columns | 238 to 249 | 1,630 to 1,747 |

Speed alone wouldn't have justified our own: on 16 cores the library costs about a second more for the plain file. But it offers
two choices about stray quotation marks, refusing the file or (`LazyQuotes`) letting an unclosed one swallow the rows after it, and the
cut above needs the splitter to agree with it exactly. The library is the test's reference.

The first splitter (d806aee) sent any row with a quotation mark through a byte loop, which was a fifth of the reading time on a
realistic export. The second (11567f5) jumped from mark to mark with `IndexByte`. With a cheaper folding of UUIDs it took that
export from 5.7 to 7.5 million rows/s, but files that quote everything fell from 648 to 370 MB/s: the call costs more than a
short field. The third keeps a byte loop for just that case.

## Parquet goes through text

I expected to need a typed path for each Parquet type. Instead each value is spelled as CSV would hold it, once for each
dictionary entry, and the same coder reads both. So the formats can't disagree, and the CPU time came out the same as for CSV
(43 to 46 s against 43 to 48 s for 60 million rows).

## Gzip is the slowest

One stream inflates on one core. On a `gzip`-made file of visits: the `gzip` program 170 MB/s, Go's package 186 to 215,
`klauspost/compress` 249 to 272. `pgzip` wraps the last and moves the checksum and the hand-over to other cores, so the load runs at the
speed of inflating. Going further needs an inflater that starts in mid-stream; I did not write one.

## Not guessing

The schema's names pick the header row and the delimiter, so neither is sniffed.

Dates are never inferred from the file, even when it holds a 25th: next month's file might not, and would then load differently. My first version
dropped a date that didn't fit the declared format, as unreadable. But if the format is the wrong way round, that drops days 13
to 31 and puts days 1 to 12 in the wrong blocks, so a date that fits only when swapped now stops the load.

`1,234` is read as English and remembered, and the load fails at the end unless the rest of the file bears that out. Failing at
once would have refused every spreadsheet with a thousands mark, and deciding row by row would misread German `1.234` silently.

Re-saving sample files in about 75 ways each found two more gaps: `Outpatient` for `outpatient`, and `185345009.0` from a data
frame, both became NULL. They now match, and are reported.

## Stray quotation marks

A note `"hit my head` in row 10 and `cut of 2"` in row 900 are a well-formed quoted field. 1,000 rows loaded as 110, with no
finding. I had thought that refusing an unclosed mark, and text after a closing one, covered stray marks. It covers an odd number.

| Option | Why not |
|---|---|
| Refuse every quoted line break | Real notes have them. |
| Refuse a field of more than some number of lines | Two marks on neighbouring lines lose a row too. |
| Refuse if a line inside has as many delimiters as the header | A file of four columns and a note `head, neck, arm, leg` trips it. |
| Repair: take the marks as text | A guess. A note may really quote a row, and then a row is invented. |

The first choice was to split the row again as if the marks were text, and count the lines that looked like records. It missed stray marks
wherever the day came from a folder's name or IDs held spaces, and refused a valid address. A quoted line break now stops the load
until the steward gives `--multiline`: see [declaring in place of guessing](declaring-files.md).

## Parquet that bends the format

parquet-go v0.34.1 reads LZ4, but still decodes DuckDB's 33-bit differences of 32-bit integers to other numbers without an error,
refuses fastparquet's padded INT96 pages, and can't unpack a compressed page of only nulls. It doesn't let a caller replace a standard
encoding. So those column chunks are taken apart in `table/pages.go`, with the library's decoders. Refusing them would have been
shorter, but would refuse a common writer's ordinary output. Of 62 files and folders of one table from pyarrow, fastparquet, Polars
and DuckDB, 60 give the CSV's rows, and 2 stop with their cause (xz, and INT96 without a zone).

INT96 has no zone flag. Spark means UTC and pandas means the wall clock, so either fixed choice moves some rows a day. The writer's
notes in the footer decide, and otherwise the steward does.

Re-saving two samples in about 70 ways each then found curly apostrophes and full-width digits becoming NULL. Both now match.
