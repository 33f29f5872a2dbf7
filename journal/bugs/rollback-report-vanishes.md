# The report of a rollback died with one node

**Found by** a trial of the operator's tools. Status turned healthy with 1.8 spent of a cap of 1.

**Cause.** The only record was the kept state on the node that had recovered the charges.

**Fix.** That node reports the recovery to the catalog, as other losses are, and only then deletes the kept state. The nodes' own list of recoveries is gone. A rollback now fires `DataLost` as well as `Rollback`.

The first version reported again, after the acknowledgement, if the node restarted before it had deleted the kept state. That failed the first test below
once. A report is now named by the kept charges, so it is made once.

**Test.** `TestWhatARollbackLostIsNotForgotten`, `TestARecoveryThatIsRepeatedIsNotReportedAgain`.
