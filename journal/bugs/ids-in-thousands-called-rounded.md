# A small file of sound 11-digit IDs in thousands is refused as rounded

Found by a trial of the mends to loading. Every file of 5 such rows was refused, and none of 300. It came with [the fix for floats without a fraction](arrow-csv-float32-ids.md).

**Cause.** A 32-bit float's step there is 1,024, so 98% of such IDs are what it would write.

**Decision.** The refusal stays. Counting less evidence for them would let in the files that really were rounded so, and merge their patients. The file is ambiguous, the message names the cause, and `--exact-ids` loads it.
