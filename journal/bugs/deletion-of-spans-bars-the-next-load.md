# A deletion of spans barred its source's next load

**Found by** a tester of loads, as a lead.

**How it showed.** A payer had loaded January, and another had loaded up to March. The first deleted a span with `--to` in March. Its next whole file, up to the end of January, was refused.

**Cause.** A replacement can't end before its source's last loaded day of that year, and the deletion's days counted as loaded.

**Fix.** They don't count, just as they don't for a late source. A deletion brings no span, so the replacement can remove none that it could not before. That costs nothing.

**Test.** `TestADeletionOfSpansBarsNoShorterReplacement`.
