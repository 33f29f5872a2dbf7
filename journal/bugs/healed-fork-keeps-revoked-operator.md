# A healing catalog let a revoked operator back in

**Found by** a trial of the fixes to disks and membership. A successor was added and `admin` revoked, and both changes were lost. Status said that the revocations were repeated, and the old token had every role.

**Cause.** Every refusal of the repeat was taken for a user who was lost too, also the one that keeps the last operator.

**Fix.** Such a revocation is made in any case. Only naming it in the report was the other way, but a token that was confirmed dead must stay so.

**Test.** `TestALostRevocationOfTheLastOperatorIsRepeatedToo`. It can leave no operator a token, until one runs `ration user recover`. The node's log says so.
