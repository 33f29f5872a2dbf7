# An erasure deleted the rows of held loads

This was a known limit. An erasure, a merge or a retirement deleted every held load's rows, though its sender had got exit 0.
Reading the code showed a second way: a token's load that began before an erasure was held with its rows already given up.

**Cause.** The parcels might have the withdrawn rows, and nothing could rewrite them.

**Fix.** [The withdrawal replaces each held load by a copy](../rewriting-held-loads.md), and a token's load that it overtakes is sent again.
`TestAHeldLoadOutlivesErasuresMergesAndRetirements` and `TestATokensLoadThatAnErasureOvertakesCanStillBeAccepted` show it.

A tester of that fix merged one person's IDs on several nights, while a table of patients was held. The copy then had two rows under the kept ID, so a random one was shown, or it could never be accepted.
A row that has followed one merge and loses at the next is now removed. `TestAHeldTableOfPatientsKeepsOneRowOfAPersonThroughManyMerges` shows it.

**Cost.** Each erasure reads and stores every held load once more. One that can't be read, or a rolling upgrade, stops the erasure until that load is settled.
