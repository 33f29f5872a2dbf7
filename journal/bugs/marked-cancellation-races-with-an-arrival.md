# A marked cancellation could end another sender's job

**Found by** reading.

**How it showed.** It was not seen on a cluster. If another sender's job arrived between a `DELETE`'s look-up and its cancellation, that sender got 202, and the job was then cancelled.

**Cause.** Only the node compared the marks.

**Fix.** The cancellation carries its mark, and the home compares it once the job's attempt has ended.

**Tests.** `TestACancellationSparesAnotherSendersJobThatHasJustArrived` in `internal/ledger/leader`.
