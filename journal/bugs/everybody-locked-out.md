# A cluster could lock everybody out for good

**Found by** the trials of the operator's tools, in an earlier round. With `admin` revoked and the other operator's token expired, nobody could issue a token. A renewal from a clock that was ahead shut out every client.

**Cause.** An operator whose token would expire counted as one who remained, and nodes served a certificate that was not yet valid.

**Fix.** It was already mended when this round began. A change that would end the last operator's token that never expires is refused, `ration user recover` issues one on a node's machine, and a node refuses a certificate that is not valid by its own clock.

**Test.** `TestTokens`, `TestAdminIsRecoveredOnANodesMachine`, `TestAClockThatIsAheadLocksNobodyOut`.
