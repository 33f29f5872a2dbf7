# `status --wait 2m` gave up after 15 seconds

**Found by** a trial of the operator's tools, on a cluster that was still being founded.

**Cause.** The wait ended at the first error, which came after `--retry-for`.

**Fix.** Only a refusal, such as a wrong token, ends it early.

**Test.** `TestStatusWaitsForAClusterThatIsNotServingYet`.
