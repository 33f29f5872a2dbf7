# An upgraded node that started before its mount refused its own data

**Found by** a trial of the fixes to disks and membership. At every later start it said that nothing showed the data to be its own. It came from two fixes of this release meeting.

**Cause.** Data without an owner was compared with the mark of the disk in use only, which was by then the bare mount point's.

**Fix.** For a configuration of an earlier release, any of the node's marks will do. A newer one keeps the stricter test, since it may have been copied in beside another cluster's marks.

**Test.** `TestDataThatNamesNoOwnerIsAdoptedOnlyByTheNodeThatRanOnIt`. It cost nothing.
