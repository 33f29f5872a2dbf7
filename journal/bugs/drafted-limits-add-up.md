# An OMOP draft's limits dropped over their stated share

**Found by** a tester of OMOP databases, in 0.6.0.

**How it showed.** The drafted limits dropped 1.2% of a table, where the manual says under 0.5%. They can't be changed later.

**Cause.** Each of `rows_per_day`, `rows_per_year` and `days_per_year` could take 0.5% by itself.

**Fix.** The draft adds up what they take from each year of each table. If that is too much, it fits that table's limits again to a half, a third or a quarter of the share. The same file now loses 0.05%.
Giving each limit a quarter from the start would be simpler, but would raise the limits, and so the noise, of databases whose sum already fits.

**Test.** `TestAnOMOPDraftBoundsWhatItsLimitsDropTogether`.
