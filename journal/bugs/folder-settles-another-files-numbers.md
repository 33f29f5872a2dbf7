# One file's decimal point settled another's numbers

**Found by** a trial of loading. `1.250` in one site's file stopped the load alone, but read as 1 beside another site's `1250.00`.

**Cause.** The evidence on decimal marks was pooled over the folder.

**Fix.** All that a file shows of its writer, which is its decimal mark, its midnights and its exponents, is kept and judged for each file
alone (`internal/ingest/habits.go`).

**Test.** `TestEachFileOfAFolderShowsItsOwnDecimalMark`. **Cost.** A small part whose only fractions have three places needs
`--decimal-mark`.
