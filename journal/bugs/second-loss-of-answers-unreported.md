# After one acknowledged loss of answers, later ones went unreported

**Found by** a trial of the operator's tools. An answer was read after the acknowledgement, lost its three disks, and status stayed healthy.

**Cause.** The acknowledgement covered every answer that was charged before it, for good.

**Fix.** It lapses when a node is found on another disk, or is removed with `--lose answers`.

**Test.** `TestAnAcknowledgedLossDoesNotCoverTheNextDisk`. After a later change of disks, a retry of an answer from the first loss raises the report once more.
