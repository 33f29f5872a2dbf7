# Following a link to another node ended a cancellation

**Found by** a trial of the console's fixes. The node died, Cancel said that it kept trying, and the analyst followed the card's link. The job was later charged.

**Cause.** The repeated cancellation lived in the page's memory alone.

**Fix.** It is in the tab's storage, so a reload takes it up, and the links carry it. Closing the tab or signing out still ends it.

**Test.** `TestOutages/hands-a-cancellation-to-another-node`.
