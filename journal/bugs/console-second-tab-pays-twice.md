# A tab that was priced earlier missed a job from another tab

**Found by** a trial of the console's fixes. Two tabs had one question at two costs. Run in each left two jobs waiting, and both were charged.

**Cause.** Run went by the list of jobs as it was when the form was last edited.

**Fix.** Run reads the list again. If it has a like job that the price didn't name, nothing is sent, and the new price names it.

**Cost.** One more read for each Run, and up to 8 seconds if the list is away. Run then goes on without it.

**Test.** `TestTheForm/sees-a-job-that-came-after-the-price`.
