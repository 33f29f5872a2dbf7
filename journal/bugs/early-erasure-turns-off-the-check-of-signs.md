# An early erasure turned off the check of IDs' signs

**Found by** a tester of erasures.

**How it showed.** A steward erased one patient before the first load. An export with signed 64-bit hashes was later followed by one without signs. It loaded, so half of the people became second patients, erased ones among them.

**Cause.** Only the file that settled the form of IDs could record their sign, and that list showed none.

**Fix.** The first load that shows a sign records it, once every node is upgraded. A source's token may do that too, and still changes nothing else of the form. Datasets of earlier releases get their record in the same way. Before the first load, any erasure records it too, which a tester found missing.

That tester also had a deletion's stray ID, and one of two trusted spellings, stop the other senders. A deletion now records no sign, and a file with both records that.

**Test.** `TestAnEarlyErasureLeavesTheSignOfIDsToALaterLoad`.
