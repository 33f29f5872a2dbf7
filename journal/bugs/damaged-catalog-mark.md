# One flipped bit in the catalog's mark kept a node out for good

**Found by** a trial of the operator's tools. The node stayed at "still catching up on the catalog", also with an empty `data_dir`.

**Cause.** It believed any eight bytes, and waited for that version.

**Fix.** A node that is behind its mark asks the catalog's majority, and replaces a mark that is past their version. A checksum would have needed the same question, and would not have helped with a mark that an earlier cluster left.

**Test.** `TestADamagedMarkIsOverruledByTheMajority`. Such a node still waits while the catalog has no majority.
