# The retry of a saved change of views was refused

**Found by** a tester of transactions of views.

**How it showed.** A transaction saved a view, and then took a column from the view that it reads. Its retry got 400, so the client took it for refused.

**Cause.** A node checked the statements against today's views, before the catalog could recognise the request.

**Fix.** Each node keeps the version of every change of views that had an ID, and looks there first. A retry's notes come from the logged entry.

**Cost.** 32 bytes of each node's memory for a change, of which a user can make 65,536.

**Test.** `test/known/mended/retry-of-a-saved-transaction-is-refused.py`.
