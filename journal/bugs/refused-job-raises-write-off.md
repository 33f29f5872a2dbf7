# A refused job raised what a restore writes off

**Found by** a tester of the vault. With an allowance of 0.05, a wide job for 0.9 of the cap was refused. Its days could then spend 0.9 in an outage, and a restore wrote off 0.95.

**Cause.** A ceiling was kept above what was held or spent, and does not fall when a hold is refunded.

**Fix.** [It is kept above what is spent](../default-allowance.md#the-rule).

**Test.** `TestARefundedHoldLeavesNoCeilingRaised`.
