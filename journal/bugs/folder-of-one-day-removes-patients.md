# A folder of one day removed every other patient and span

**Found by** a tester of folder loads, in 0.6.0.

**How it showed.** The newest night was sent again with `--allow-fewer`. Its extract had 5 of 100 members, and the other 95 were gone, with exit 0.

**Cause.** The command refuses that flag if other days are loaded, since tables of patients and spans are replaced whole. But a table of spans is loaded from 1 January, so the check ignored all earlier days of the year of `--from`.

**Fix.** It ignores those days only in tables of spans, and only if a table of events shows where the loaded range began. With `--append` or `--correct` nothing is replaced, so the flag is no longer refused there.

**Cost.** A folder of only patients and spans needs `--from` 1 January to use the flag.

**Test.** `TestAllowFewerOnSomeDaysOfAFolderRemovesNoSpan`.
