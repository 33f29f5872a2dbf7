# IDs that a float had rounded to even numbers were never refused

**Found by** a trial of loading. Random 16-digit IDs went through a data frame on a night with one blank ID, and 5,000 people counted as 5,282, each of the
extra ones with limits of their own. Eight-digit IDs through a 32-bit float merged 2,000 people into 1,001.

**Cause.** The check gave each ID one bit of evidence less than the float had dropped, since a float can be spelled in two ways. Just above 2⁵³ or 2²⁴ it drops one bit, which left none.

**Fix.** There the two spellings are the same, so an even ID counts for one bit.

**Cost.** Sound IDs in those two ranges that are all even now need `--exact-ids`, as multiples of four above them already did.

**Test.** `TestRoundedIDsAreToldFromSoundOnes`, and the trial's files on a cluster.
