# The command's table printed intervals too narrow

**Found by** a trial of leads in the tools. [23.484, 27.429] was printed as [23.5, 27.4].

**Cause.** Ends and margins were rounded to the nearest.

**Fix.** Ends are rounded outwards, and a margin is measured from the value as it is printed and rounded up, in exact arithmetic.

**Test.** `TestAnEstimateShowsOnlyMeaningfulDigits`.
