# A file that was cut inside its last field loaded

**Found by** a tester of 0.4.0's defaults. It is narrowed, and a part stays open.

**How it showed.** A transfer ended in the ID 317. The visit went to patient 31, and 683 rows were lost, with exit 0. A list that is cut so would erase the wrong person.

**Cause.** Many sound files lack a last line end, so that was only noted.

**Fix.** Such a file stops if its last field is shorter than in each of the 100 rows before, and there are at least 20 (`ingest/table/cut.go`). That finds a cut in any date or other value of fixed width. A compressed file, and one that ends in a quotation mark, are known to be whole.

| Option | Why not |
|---|---|
| Stop every file with no last line end | It refuses each export of some programs. |
| Stop if the sender's earlier files had one | It misses a first load, and a feed with no source is several senders. It would catch more of a named feed's cuts, but the catalog keeps nothing about a sender's files. It was not built. |

**What stays open.** A cut at a row's end, or one that leaves a value like the others, gives exactly the bytes of a shorter sound file. No reader of that file can tell the two apart.

**Cost.** If a share *p* of rows have a shorter last field, a sound file with no last line end stops with a chance of *p*(1 − *p*)¹⁰⁰. For any lengths it is under 1%, or 5% at 21 rows. Each chunk of 1 MiB now leaves 32 KiB to the next. That was not timed.

A tester found that the first version counted the CR of a line end, and so refused sound files from Windows. Fields are now compared without the space around them.

**Test.** `TestAFileThatIsCutInItsLastFieldStops`.
