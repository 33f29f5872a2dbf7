# A token that expired under a waiting job made it look refused

**Found by** a trial of the clients. The job stayed queued and was charged, while Python raised `RefusedError` and the command printed
`refused` with no ID.

**Cause.** The 401 to a later poll was taken for the job's verdict. A node also put that 401, with the state `refused`, in place of an
answer that it had already charged for.

**Fix.** [Only a logged verdict is final](refused-then-charged.md) once a job has been queued. A 401 that replaces a job's reply has the
state `unavailable`.

**Test.** `TestNoClientDeniesAChargeThatMayCome` and `TestAJobThatMayBeChargedIsNotCalledRefused`.
