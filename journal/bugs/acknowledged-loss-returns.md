# A loss of answers was reported again just after its acknowledgement

**Found by** a trial of the operator's tools, while an analyst retried a lost answer ten times a second. The cluster was unhealthy again, with no new fault.

**Cause.** A node asked whether the loss was news when a retry met it, and reported it up to 250 ms later. An acknowledgement in between was not seen.

**Fix.** The node keeps the answer's time, and asks again when it reports. It cost nothing.

**Test.** `TestARetryJustBeforeAnAcknowledgementDoesNotBringTheLossBack`, and the trial's script.
