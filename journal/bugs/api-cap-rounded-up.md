# A cap sent as JSON was rounded up

**Found by** a trial of the privacy guarantee. A cap of 0.30000000000000004 let a job of 0.300000000001 run.

**Cause.** Every amount in JSON was read as a cost, which rounds up. Only a schema file's cap was rounded down. Analysts' limits had the same fault, also on the command line.

**Fix.** A cost never arrives as a `Rho`, so a `Rho` in JSON now rounds down, and so do the flags for limits.

**Test.** `TestACapOrALimitInJSONIsRoundedDown`. It cost nothing.
