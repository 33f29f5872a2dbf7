# In an upgrade, a project's reserve could still pay the fee for lanes

**Found by** rerunning an outside tester's script for 0.6.0, after the code for running beside 0.5.0 had been deleted.

**How it showed.** A project was created while a dataset paid for lanes. Both commands succeeded, and a member's job that fitted the reserve was refused.

**Cause.** The catalog refuses such a payment only under release 7, since a replica of 0.6.0 would apply it. But a payment could begin under release 6. A cluster from 0.5.0 now passes through that release for a few seconds, which is how the script met it.

**Fix.** No payment begins before release 7.

**Test.** `TestLanesAreBoughtOnlyOnceNoProjectCanOvertakeThePayment` in `internal/catalog`. The script says right again.
