# An answer did not name a missing source on days that another table had created

**Found by** a tester of loads. No release had these notes.

**How it showed.** Labs were loaded through 10 March, and then visits, south's only through 2 March. A count of 3 to 5 March had no note.

**Cause.** Who owes a day was noted only when the day came to exist, which was before south's first load.

**Fix.** It is noted at each table's first load of the day. That is a load of the answer's own days, so its pin still fixes the note.

**Cost.** 24 bytes for each day in memory.

**Test.** `TestASourceIsMissedOnDaysThatAnotherTableCreated`.
