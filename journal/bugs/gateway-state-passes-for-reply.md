# A gateway's own `200 {"state":"ok"}` passed for a node's reply

**Found by** work on the clients' fixes, as a lead.

**Cause.** Any object with a `state` counted as a job. In Go and the command, any object at all counted as a quote, a list or a change that was made.

**Fix.** A job's reply must have an `id` and one of a job's states. In Go, any other reply that fills nothing of its type and has other fields is not a node's.

**Test.** `TestNoClientDeniesAChargeThatMayCome` and `TestAGatewaysOwnSuccessIsNoQuoteAndNoChange`.

**Cost.** None.
