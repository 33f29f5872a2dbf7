# One slow reader of large answers shut out every other user

**Found by** a tester of one user's load on others.

**How it shows.** An analyst read one answer slowly on twelve PostgreSQL connections. Everybody else got 429, the operator too.

**Cause.** Decoded rows take up to eight times the JSON that was reserved for. They were counted afterwards with no limit, so one user held more than the whole pool.

**Fix.** The rows' memory is reserved before they are decoded. And what is counted beyond a user's share is that user's debt, and holds up nobody else, on any protocol.

**Test.** `TestRepliesThatOverdrawThePoolHoldUpOnlyTheirUser`
