# A round million was taken for a code for no value

Found by the last retester of loading. With `missing: [999999.99]` in a column of whole numbers, a real 1000000 was stored as NULL.

**Cause.** [A fix](widened-float-misses-missing-code.md) rounded the declared code to seven digits too.

**Fix.** Only the file's number is rounded. **Test.** `TestARoundNumberIsNotTakenForTheCodeBelowIt`, and the trial's script. It cost nothing.
