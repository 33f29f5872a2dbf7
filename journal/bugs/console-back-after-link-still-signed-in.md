# Back returned to a node where the analyst was still signed in

**Found by** a trial of the console's fixes. An analyst had followed a link to another node, and signed out there.

**Cause.** Each node's origin has its own storage.

**Fix.** Following such a link drops the token. The form stays in the first node's storage, shown only to its owner.

**Test.** `TestOutages/names-its-jobs-after-a-reload`.
