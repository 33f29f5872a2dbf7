# Behind nginx, a charged job was called refused

**Found by** a trial of the clients. A node charged a job and died, and the token expired. nginx sent the `PUT` to the next node, whose 401 had the state `refused`.

**Cause.** A client counts only the copies that it sent, so one refusal of one copy was a verdict.

**Fix.** If a job came through a proxy, the refusal of an expired or revoked token has the state `unavailable`. The manual's nginx now sets the header that shows this.

**Test.** `TestAJobThatMayBeChargedIsNotCalledRefused`.

**Cost.** Behind a proxy, a new job with an ended token is also said to have an unknown outcome. A proxy that resends without naming itself still has the bug.

**Passed over.** Saying `unavailable` to every token that ended lately, which would alarm users who have no proxy.
