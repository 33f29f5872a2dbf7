# Two dated titles stopped a load, and no flag helped

**Found by** a trial of the fixes to loads. `From,2026-12-01,00:00` and `To,2026-12-01,23:59` above the header were called rows of data. 0.2.0 loaded the file.

**Cause.** [The rule for rows of another width](rows-of-other-width-above-header-dropped.md) is a guess, and nothing could overrule it.

**Fix.** `--allow-bad-values` does, and the message says so. `TestRowsOfAnyWidthAboveTheHeaderAreNoTitles` shows it.

**Cost.** Such a feed needs the flag after the upgrade. With it, real rows of another width above the header are dropped as titles.
