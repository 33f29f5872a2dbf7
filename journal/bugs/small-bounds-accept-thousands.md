# In a column with small bounds, `1,015` was read as 1015

Found by a trial of the fixes to loading. Every urine density was clamped.

**Cause.** The exception in [the fix for decimal marks](one-point-settles-another-column.md) was argued for `1.015`, and applied to either mark.

**Fix.** It holds for a point alone. `TestOtherColumnsShowTheMarkOfOneThatHasNoThousands` shows it, and so does the trial's script on a cluster.

**Cost.** None.
