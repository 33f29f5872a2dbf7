# One patient's note decided how the whole file was read

**Found by** a trial of the privacy guarantee. With a quoted note of 700 CRs in an LF file, the load read 0 rows and emptied the day. So
one patient changed everybody's rows. The guard against shrinking days had since turned that into a stop, but a first load or an append
still read nothing.

**Cause.** The line end was chosen by counting CRs and LFs in the first MiB. With the wrong one the file was one long row, which had every
wanted name.

**Fix.** The line end is tried like the delimiter, and the earliest row with two wanted names decides both. A row with the other line end
outside its quotes is no header. Taking simply the file's first line end was rejected, since old Excel on the Mac writes LF inside a
header's cell and CR after it.

**Test.** `TestNoNoteDecidesTheLineEnd`. It also showed that `dataset draft` took its delimiter from the note's pipes, so a draft now takes
the one that splits the most rows alike.

**Cost.** A title that ends in one way above a header that ends in another is refused.
