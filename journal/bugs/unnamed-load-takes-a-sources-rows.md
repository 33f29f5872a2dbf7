# A load with no source took over a source's rows

**Found by** a reader of the guards.

**How it showed.** A file with no source had all of north's rows of a day, and loaded with no flag. The rows then had no source, so north could no longer correct or remove them.

**Cause.** The guard counted only rows that had no equal successor.

**Fix.** A trial counts all of the named sources' rows that a load takes away. Without `--allow-fewer` that stops it, unless it restores lost days, which only a load with no source can do. Holders of 0.4.0 report no such count.

**Cost.** A steward's full export over days that sources loaded needs the flag.

**Test.** `TestALoadWithNoSourceTakesOverNoSourcesRows`.
