# A second sign of IDs that a steward had trusted stopped the next load

**Found by** a tester of loads, by reading. Release 0.4.0 had no such stop.

**How it showed.** One sender wrote 64-bit IDs with a sign, and another, with other patients, wrote none. The second needed `--trust-ids` each night, which also turns off its checks of rounding.

**Cause.** Only the first file that showed a sign was recorded.

**Fix.** The record is the union of what files have shown. Once it has both signs, the check is over. Only a steward's load can bring it there.

**Cost.** After that, nothing stops a sender that changes its spelling. A steward's script that always gives the flag ends the check with its first file of the other sign, whose rows it stores in any case.

**Test.** `TestAStewardTrustsASecondSignOnce`.
