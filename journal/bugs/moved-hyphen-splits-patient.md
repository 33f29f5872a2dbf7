# An ID whose hyphens move becomes two patients

**Found by** a trial of the fixes to loads. `768-83-5601` and then `768-835-601` made about 600 patients of 300 people, with exit 0.

**Cause.** An ID's form has the kinds and the number of its marks. Their places are not compared.

**Since then.** [Fixed in 0.4.0](../one-form-of-id.md).

**Tried.** A stop at IDs of one length whose last marks are in different places. It refuses `1-11` beside `11-1`, and so a site's number with an unpadded patient's number, which 0.2.0 loaded rightly.
Nothing in the IDs tells the two cases apart. It also misses an earlier mark that moves.
