# A double click cancelled a second job, or listed jobs twice

**Found by** a trial of the console.

**Cause.** A cancellation drew the first page of jobs again, so the second click met another job's button. "Older jobs" appended each reply to whatever the list was by then.

**Fix.** Every button ignores the second half of a double click. A cancelled job's row changes in place, and an older page is added to the list that its button was drawn with.

**Test.** `TestTheForm/cancels-and-lists-once-at-a-double-click`.
