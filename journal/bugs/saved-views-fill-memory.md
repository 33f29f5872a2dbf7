# Saved views filled every node's memory

**Found by** a tester of limits.

**How it showed.** Five analysts, each within their own limit, saved 300 MiB of definitions. Nodes of 1 GiB died, and again at each start.

**Cause.** Nothing bounded the sum, and a node held each definition once for its replica of the catalog and once for its own copy.

**Fix.** The node that proposes a change keeps all views within a sixteenth of its memory, and each owner to no more than they leave free. The two copies share their texts.
A fixed sum in the log's rules would be too small for large nodes or too large for small ones.

**Test.** `TestAllOwnersViewsStayWithinTheirMemoryAndLeaveRoomForAnother`.

**Cost.** On nodes of 4 GiB, all views together may take 256 MiB.

**Left.** A node with more memory than the others admits more than they can hold. The names of dropped views are bounded only for each owner.
