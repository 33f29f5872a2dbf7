# Ever better answers to one question stopped a shard

**Found by** a trial of the core. One analyst sent 3,000 tiny jobs at rising costs, beside 500 that waited. The shard then gave everybody 503, long after she had gone.

**Cause.** Each better answer was added to its question's list in the archive, and every search read the whole list, a page for each entry. The leader searches for its waiting jobs too, so its turns took seconds and it was deposed.

**Fix.** A question has one record. A better answer replaces it, and keeps beneath it only the still better ones that could not be read. A question's first answer stays in the archive, which is cheap to write, and the store has any later record.

**Test.** `TestEverBetterAnswersDoNotSlowTheSearchForOne`, which counts allocations and times nothing.

**Cost.** A charge for a question that a replica has not seen lately looks up two more keys in the store and the archive.
