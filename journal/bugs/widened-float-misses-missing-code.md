# A code for no value was missed after a 32-bit float

Found by a trial of answers and loading. `999.900024414062` did not match `missing: [999.9]`, nor look like nines. It was clamped, and a mean of 25.3 read 41.7.

**Cause.** A number is compared with the codes to four more places than its column has, and the float's error shows there.

**Fix.** Beyond the column's own places, only seven digits count. `TestACodeForNoValueIsKnownAfterA32BitFloat` shows it, and so does the trial's script on a cluster.

**Cost.** Its first form [took a round number for a code](round-million-taken-for-missing.md).
