# IDs that `%g` had rounded were merged

**Found by** a trial of leads in the tools. 300 patients written as `1.01e+11`, `1.02e+11` and `1.03e+11` loaded as 3.

**Cause.** R writes an exact round number in that way, so each such ID was trusted.

**Fix.** R writes the neighbours of a round number in full, and `%g` writes no long number in full. So a short form of more than six digits
is trusted only if its own file has a long ID in full.

**Test.** `TestIDsThatPrintfRoundedStopTheLoad`. **Cost.** A file from R whose only long IDs are round ones needs `--exact-ids`.
