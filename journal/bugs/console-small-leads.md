# The console ticked its cancel box again, and showed the last user's job IDs

**Found by** a trial of the console's fixes, as leads.

**Cause.** Every new price ticked the box. The banner outlived a sign-out, and was drawn from the tab's work before the node had said whose token it was.

**Fix.** The box is ticked only when the jobs that it names change. The banner goes with the rest of the page, and shows no work until its owner is confirmed.

**Test.** `TestTheForm/keeps-a-job-on-other-days-or-when-told` and `TestOutages/shows-the-next-user-no-job`.
