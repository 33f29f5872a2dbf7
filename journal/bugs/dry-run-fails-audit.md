# A dry run among the replies failed an honest audit

**Found by:** a trial of the operator's tools.

**How it showed:** Both verifiers said REJECTED, for an answer without a receipt.

**Cause:** A dry run's reply has rows and the state `answered`.

**Fix:** A reply with the ID `dry-run`, no receipt and no charge is counted and skipped.

**Test:** `TestDryRunsAreSkippedAndJoinedRepliesAreRead`, with both verifiers.
