# A partial export could hide the charges of a shard that it showed

**Found by:** a trial of the operator's tools.

**How it showed:** With a job's home marked absent and its charge left off the other shard, both verifiers said VERIFIED, and that those days were
unspent.

**Cause:** An answer whose last day was unseen was skipped whole.

**Fix:** Such an answer is priced, and what those answers cost each shown day must be among that day's charges and holds for absent homes.

**Test:** `TestAnAnswerWithAnAbsentHomeMustBePaidOnTheShardsThatAreShown`, with both verifiers.
