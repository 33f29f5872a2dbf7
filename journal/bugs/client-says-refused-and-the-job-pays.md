# A named job was called refused, though it waited or had paid

**Found by** a tester of the clients. A retry asked for too much patience, or came after its dataset was hidden.

**Cause.** A node refuses some requests without looking for the job. The clients knew that [only of a 401](named-retry-says-refused.md).

**Fix.** No list of such refusals is kept. When a job that the caller named is refused, the command, Python and R read the job. They say refused only if the ledger has none, or one that ended uncharged. Go's `Run` and `Submit` cannot tell a new ID from an old one, so they always check, unless the caller says `ForNewIDs`. At first the caller had to ask for the check.

**Test.** `TestARefusalOfANamedJobIsCheckedWithTheLedger` and `TestARefusalOfAnIDThatMayHaveBeenSentIsCheckedWithTheLedger`.

**Cost.** One more request for such a refusal. Only all shards together can say that an ID is free, so while one is away the client gives the refusal's message with an unknown outcome.
