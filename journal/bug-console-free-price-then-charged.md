# Run charged under a price that said free

**Found by** the tester of the console's fixes. The day had been loaded again since the price was shown.

**Cause.** Run trusted a price of any age.

**Fix.** Run asks again for a free price, and sends nothing unless it still holds. A load between that quote and the job can still make it pay.

**Test.** `TestOutages/pays-nothing-at-a-price-that-was-free`.

**Still open.** Closing that last moment needs a job that may only reuse, which the API lacks, and which was not built. `test/known/cases/load-after-free-quote.py` sends what the console sends.
