# A stopping node took changes that it could not store

**Found by** reading an error in nodes' logs: "cannot store the catalog", with "file already closed".

**Cause.** The catalog is closed before the connections to the peers, and still took their announcements. No change could be lost by that, since the group's log confirms a change and
the node had stopped serving clients. But it logged a false fault of its disk, and showed its peers a version that its mark lacked.

**Fix.** A closed copy takes nothing.

**Test.** `TestAClosedCopyTakesNoChange`.
