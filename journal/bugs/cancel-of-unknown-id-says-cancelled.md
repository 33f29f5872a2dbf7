# Cancelling a mistyped ID looked like cancelling the job

**Found by** a trial of the clients. `ration jobs cancel` said "Job X is cancelled. Nothing was charged.", and the job that was meant waited on and paid.

**Cause.** A cancellation binds an ID that has no job, since one may be on its way. The node's reply says so, but the command printed one sentence for both.

**Fix.** The command says that there is no such job, and that any other is not cancelled. It still exits with 0, as the ID is bound.

**Test.** `TestCommandLine`.
