# 0.1.0's `--default-limit none` shut out every analyst

**Found by** a trial of the operator's tools, after an upgrade of the nodes alone.

**Cause.** 0.1.0 sends 0 for none, and since 0.2.0 that allows nothing. The two commands' requests are the same bytes.

**Fix.** A default limit of 0 is refused from Go's HTTP client unless it names its change, as today's client does. So 0.2.0's command can no longer set that one value. Other callers are as before.

**Test.** `TestAPlainChangeIsDroppedIfItsCallerHasGoneOrMayMeanTheOpposite`.
