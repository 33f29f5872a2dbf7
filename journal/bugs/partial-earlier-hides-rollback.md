# A partial export hid a rollback from the next audit

**Found by** a trial of the operator's tools. Each month's export was checked against the one before. A shard was rolled back, and was down at the next export. The one after passed `--strict --earlier`.

**Cause.** An absent shard has an empty log, which every log extends, and only the present export's absent shards were listed as not seen.

**Fix.** Both verifiers list the earlier export's too, so `--strict` fails. The manual says to keep the last whole export.

**Test.** `TestAnAbsentShardsDaysCountAsSpentAndTheRestIsChecked`.
