# An ID that named an answered job was said to have been cancelled unused

**Found by:** a trial of the core.

**How it showed:** After a `DELETE` had lost the race with its job, another request under that ID got 410 and "nothing was charged", in place of 409.

**Cause:** A cancellation of an unknown ID is logged on every shard, and only the job's home learns that it came too late.

**Fix:** A submission that meets such a record looks the ID up before it believes it.

**Test:** `TestACancelThatCameTooLateLeavesTheIDToItsJob`.
