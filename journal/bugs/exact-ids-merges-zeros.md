# `--exact-ids` on a later load merged `17` and `017`

**Found by** a trial of the clients, before 0.3.0 was released. 200 people whom the steward had vouched for counted 100.

**Cause.** Only the first load can make case and zeros count. A later one was checked for case alone, and by a sign: some ID was folded, and
the file had two cases.

**Fix.** Such a load now looks for the thing itself, two IDs of the file that would be stored as one patient, and stops at them
(`internal/ingest/joined.go`).

**Test.** `TestOnlyTheFirstLoadCanMakeCaseMatter`. **Cost.** Those loads hold a table of the file's patients in memory.
