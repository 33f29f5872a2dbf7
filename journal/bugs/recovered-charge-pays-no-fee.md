# A recovered charge paid no fee for lanes

**Found by** reading, from a lead that the work on salvage had left.

**How it showed.** With no vault, a shard loses a charge in a rollback, and then pays [its fee for shapes](../shapes.md) on the spend that is left. The charge is put back afterwards. Its job had left no reserve, so the day was short of about 2% of that job's cost.
This was shown on a shard's state machine, and not on real nodes.

**Cause.** A shard takes its fees once, and salvage knew nothing of them.

**Fix.** Under release 7 a shard remembers the fee's rate, and writes it off on each charge that it recovers afterwards. It rounds down, so the day's fees stay within what the verifiers allow.

**Cost.** The log does not say whether a charge was priced before the payment. So one from after it pays 2% that it did not owe.

**Test.** `TestAChargeThatIsRecoveredAfterThePaymentPaysItsFee`
