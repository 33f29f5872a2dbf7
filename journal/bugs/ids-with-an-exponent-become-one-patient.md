# Forty IDs that were written as 1e+11 became one patient

**Found by** a tester of files.

**How it showed.** One system's rows had IDs of 12 digits written by `%g`, scattered among sound ones. 39 rows were dropped, with exit 0.

**Cause.** `1e+11` is also R's exact spelling of 100000000000, so it was trusted.

**Fix.** A load stops if such an ID, of over six digits, loses five rows of one day to `rows_per_day`. Stopping at every one would refuse any file from R that has patient 1000000.

**Cost.** `--trust-ids` is needed if that patient is real. Rounded IDs with fewer rows a day still merge, since the file is then the same as a sound one.

**Test.** `TestAnIDWithAnExponentStopsALoadIfItHasTooManyRows`.
