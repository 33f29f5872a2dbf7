# Sending the same opt-outs again made every question pay again

**Found by** a tester of the clients.

**How it showed.** A script sent its list of erased patients a second time. An answer that was paid for in between was suspended, though it can't count them, and its question paid twice.

**Cause.** The catalog moved the version of the last erasure for every list.

**Fix.** If the buckets have erased everybody in the list, and no ID moves, the entry says so, and the catalog leaves the totals alone. That follows from the lists, and from no row.
The erasure still runs, since a repeat is also how a steward waits for the first one, and clears later uploads. Under `end` every erasure still ends all totals.

Entries that lack the mark are read as before, so a stored answer keeps its note.

**Test.** `TestPaidTotalsThatCountErasedPatientsEndForGood`.
