# A restore forgets a refusal

**Found by** the second reader of [the final check](../final-check-of-0.5.0.md), whose checker excused it. In an outage of the vault a job got 422 and "This ID stays refused". After a restore and a higher limit, its retry was answered and paid. The API's page says that such a refusal is for good. The page of promises allows for this, but the known issues did not list it. Release 0.4.0 does the same.

**Cause.** A refusal [leaves in an outage](../ceilings.md#what-is-given-up), before the vault has it.

**Fix.** With no allowance, [a refusal gets 503 until the vault has it, as a cancellation does](../exact-restores.md).

**Test.** `TestWithNoAllowanceARefusalWaitsForTheVault`.
