# A load that had waited for a turn slept for up to as long again

**Found by** a trial of the fixes to loads. Six appends waited out a reload of 80 seconds, and collided. Four then took over 45 seconds more, on an idle cluster.

**Cause.** The pause after a collision grows with the attempt's length, which included the wait.

**Fix.** An attempt is timed from the request that gets its ticket. All six now end within 8 seconds of the reload.

**Test.** `TestAWaitForATurnLengthensNoPause`.
