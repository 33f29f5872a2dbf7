# The audit passed a retry that had paid on two homes

**Found by** a tester of schema updates, whose retry paid twice. Both verifiers only listed a shared ID.

**Cause.** They compared receipts only within one home.

**Fix.** Two receipts of one ID and one request, from two homes, are `two_answers`, unless a restore may have forgotten one. An export has no requests, so this needs `--answers`. It costs one hash for each receipt.

**Test.** `TestOneRequestThatTwoHomesAnsweredUnderOneIDFails`. `TestAnIDWithTwoHomesIsListed` now gives its two jobs different requests.
