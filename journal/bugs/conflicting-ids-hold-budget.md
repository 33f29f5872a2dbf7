# A stream of requests under used IDs kept a day held

**Found by** a trial of the core.

**How it showed.** One analyst sent wide jobs under IDs that she had used. Each got 409, free. Another's job on an untouched day expired beside them.

**Cause.** A home takes holds while it claims the ID, so each request held before its conflict was known. Only a misfit had an analyst's jobs [vetted](locked-jobs-hold-budget.md), and vetting ignored a conflict.

**Fix.** Any new job across shards that is not charged at once, for whatever reason, has its analyst's new jobs vetted. A vetted job holds only if its ID is its own.
The trial's script had passed before that, since [a home now knows other homes' IDs](id-names-two-requests.md). IDs that only the index knows still showed the bug.

**Test.** `TestRequestsUnderTakenIDsKeepNobodyFromADay`.

**Cost.** One more round trip for those analysts' new jobs across shards, for 10 seconds.
