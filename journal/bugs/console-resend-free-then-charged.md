# Run sent a lost job again under a price that was no longer free

**Found by** a trial of clients and answers. A free job's request was lost, its day got an append, and the next Run paid ρ = 0.3 under a price that still said free.

**Cause.** Run checks a free price once more before it sends. Sending a job again came before that check.

**Fix.** Both go through the check.

**Test.** `TestOutages/sends-no-lost-job-again-at-a-price-that-was-free`.
