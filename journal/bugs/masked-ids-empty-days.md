# Masked IDs left one row a day

**Found by** a trial of loading. With every ID `xxxx`, a reload turned 3,000 visits into 3, with exit 0.

**Cause.** The check for a file that loses most of its rows ran before `rows_per_day` was applied.

**Fix.** The guard against shrinking days already stopped the reload, but not a first load or an append. A load now stops if most of its
rows are lost by IDs that each lose over 50 rows of a day, or most of that day's. Stopping whenever the limit drops most rows was rejected:
five tests a visit under a limit of one is an ordinary file.

**Test.** `TestMaskedIDsStopAFirstLoad`.

**Cost.** A file with over 50 dropped readings for most patients' days needs `--allow-bad-values`. A mask that leaves many IDs, such as
their last four digits, can't be told from short IDs in a first load.
