# `--restore prepare` said that a whole file lacked rows

**Found by** a tester of loads.

**How it showed.** Only the record of kept days was lost. Twenty patients had more rows on a day than the limit, and the file with all of them stopped.

**Cause.** A preparation had the rules of release 0.4.0, so its trial drew lots afresh, and counted the stored rows that lost as lacking.

**Fix.** It has the rules of the load that it stands for.

**Test.** `TestAPreparationLacksNoRowThatHasWonItsPlace`.
