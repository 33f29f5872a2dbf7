# Polls of one job stalled its leader

**Found by:** a trial of limits and access.

**How it showed:** 6,000 long polls of one waiting job took other analysts' jobs from 6 ms to seconds, and the shard changed its leader again and
again.

**Cause:** Each poll repeats its watch every few seconds, and each watch copied the job's whole list of watchers.

**Fix:** `leader/watchers.go` renews a watcher in place, and prunes the list only when it has doubled.

**Test:** `TestAWatchCostsNoMoreBesideThousandsOfOthers`. A watch allocated 900 KB before.
