# Run charged under a price that said free

**Found by** a trial of the console's fixes. The day had been loaded again since the price was shown.

**Cause.** Run trusted a price of any age, and a job could not say that it must not pay.

**Fix.** Run sends a free form with `reuse_only`. Its home logs it with a final obstacle, so the one entry that decides it either reuses a release or refuses it. That holds for every copy, however late.

**Tests.** `TestOutages/pays-nothing-if-a-free-price-ends-after-the-last-quote` and `TestAJobThatMayOnlyReuseNeverPays`.

**Cost.** A field in the API, a kind of request between nodes, and a value of a stored verdict. Entries are applied as before.

**Tried first.** Asking for the price again just before sending. A load between that quote and the job still made it pay, and so could one during the 20 seconds in which a busy node is sent it again.
The quote stays, so that Run cancels no earlier job in vain (`TestOutages/pays-nothing-at-a-price-that-was-free`).

**Passed over.** Naming the quote's data version in the job. A change of `--reuse`, or an answer that cannot be read, would still make it pay.
