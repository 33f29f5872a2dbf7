# A file that was cut between two compressed blocks loaded

**Found by** a tester of clients and connectors.

**How it showed.** A third of a file from `bgzip` loaded with exit 0, though its plain text was stopped.

**Cause.** Any compressed file was trusted to show a cut. The blocks of `bgzip`, `pzstd` and `pbzip2` stand alone.

**Fix.** Those formats get the checks of plain text.

**Test.** `TestAFileThatIsCutBetweenCompressedBlocksStopsAsItsTextWould`.
