# A dataset of 0.2.0 with base-62 IDs took no more loads

**Found by** a trial of the clients, before 0.3.0 was released. Without `--exact-ids` the load asked for it, and with it for a new
dataset.

**Cause.** One ID in 4,000 is by chance hexadecimal, and is folded. With IDs in two cases anywhere in the file, that was taken for a sign of
merged patients.

**Fix.** The load stops only at [two IDs that really merge](exact-ids-merges-zeros.md), and `--allow-bad-values` confirms those.

**Test.** `TestOnlyTheFirstLoadCanMakeCaseMatter`.
