# Rows that pass no shard outlasted a withdrawal

Scripts: `cut-off-node-serves-a-hidden-lookup`, `open-portal-outlasts-a-withdrawal`.

**Found by** a tester of access.

**How it showed.** A node that was cut off showed a hidden lookup, even to a revoked token. A PostgreSQL client went on fetching a result after its dataset was hidden.

**Cause.** Shards check a caller's standing, and neither path reached one.

**Fix.** A query of lookups needs a witness, as profiles now do. Each later fetch checks the standing under which its result was made. See [the argument](../access.md#a-withdrawal-binds).

The search for a retry, which now comes before every refusal, had already stopped the first script. The witness keeps the promise from resting on that.

**Cost.** A query of lookups waits for a barrier of the catalog. Any change of a reader's access ends their open results, which they can ask for again.

**Test.** `TestAQueryOfLookupsNeedsAWitness`, `TestANodeThatIsCutOffShowsNoLookup`, `TestAWithdrawalEndsAResultThatIsFetchedInParts`, `TestANodeWithNoWitnessTellsNothingFromItsCopy`.
