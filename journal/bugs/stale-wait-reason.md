# A job blamed an outage that was long over

**Found by:** a trial of the ledger and scheduler.

**How it showed:** A job that was queued while a shard had no majority kept that reason in lists, and expired with it.

**Cause:** Only a full read of that one job renewed its reason.

**Fix:** The walk round the queue tries a job again once a shard that its reason names can be reached.

**Test:** `TestAnOutageIsNoReasonOnceItIsOver`.
