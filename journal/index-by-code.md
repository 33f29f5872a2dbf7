# An index by code

## The problem

Nearly every question about a cohort starts from a few codes: one disease of 2,000, or one test. In the cohort mix those pass about 3% of a table's rows. [The reader](segment-format.md) still fetched
34 planes and decoded every row, at 0.95 ns a row. Even at the speed of memory, 0.24 ns, the mix would miss its aim. The limit is the design: rows that fail must not be read at all.

## The design

A segment of a table that has a category of over 1,024 values gets one more section, the *index*. It holds every row again, as a *record* of up to 53 bits: its day, its patient,
and as many of the narrowest columns as fit. Records are sorted by *bin*, which is the top 12 bits of the
widest category, and then by day. A *directory* has each bin's first record.

A scan that follows patients works out from its filter which bins can pass. It takes those bins' records, the *candidates*, sorts them by day, and turns them back into planes. That *excerpt* is an ordinary period,
so the same circuit then tests the whole filter, and no counter or operator knows of the index.

## Time

The claim is still that a patient's rows of one day move the mean time by at most the shift, and that days which did not pay move nothing.

1. **Only a segment whose days all paid is read by its index.** A bin mixes the segment's days, so the segments at the two ends of a range are scanned as before.
2. **The choice is public.** Whether the index is used, and which bins are read, follow from the query, the schema, the periods and the noisy number of patients. A filter on few codes uses it even if every row has those codes.
3. **The directory has a fixed size and place,** so the addresses that are read in it follow from the query alone. A binary search would have been smaller, but one row could change its whole path.
4. **A row that is no candidate is never read.** It only moves the records after it. So a range of records is read from a fresh random place up to one cache line early, and for one line more than its own length.
   The mean number of lines then follows from that length alone. The first record lies at a secret place, after the segment's spare rows, so nobody knows which row moves a range over the end of a page.
5. **Whether a row is a candidate follows from that row alone,** and so does its work: one count, one move, and its share of a transposition. Each address is the next of a stream, of which there is one for each day.
   `excerptShift` prices that for every row of the patient, on top of all that the row paid before. No loop ends with a bin. Two end with each span of bins, and a patient-day pays for those branches in as many spans as it can have rows in.
6. **Steps are evened out.** The number of rows that are transposed is rounded up at random, the first pause comes at a random row, and the excerpt's tiles are those of any window.
7. **An excerpt is in the order of its days.** So a patient's rows of one day are still read together, as the prices of a patient's state suppose.
8. **Memory follows from the segment's size in pages,** and from no other count of rows. That goes for the index's own length, and for the room in which an excerpt is made, which is written before it is used.
   A scan reserves that room by its noisy count of rows, as for two usual periods, and so takes more than it reserved if one period is far fuller than the others.
   So the index tells no more than [that size](segment-format.md#time) did, though its step is now up to 7 bytes for each row.

**What changes.** A count of patients is now faster when its codes are rare, as a cohort query always was. Under a real cap the delay hides each patient's part in that. Other plain scans don't use the index.

## A median's table is small

This needs no index, but was found with it. A row paid 160 ns for any table of over 2,048 slots, as if it read memory. That limit is for sums, whose slot can take 128 bytes: two words, in eight copies.
A count's slot takes 4 bytes, and a table of over 4,096 slots has one copy. So the 8,192 slots of a median take 32 KB, an eighth of what was already kept warm.

**The rule.** On segments, a scan's tables are warm if they take at most 256 KB in all. They are then read every four tiles, as before, so a row finds its slot in the core's cache and pays 5 ns.
Day blocks keep their prices, which stored jobs rest on.

## A fold's totals share a line

Each total of a fold had its own array of 8 bytes for each patient. Four totals were four misses of the cache for a row, and were priced as four.

**The rule.** A patient's totals lie side by side, in 4 bytes each if their range allows, and in whole lines or an even part of one. A patient-day pays for one read of the shared cache for each line.
The other totals of a line are updated for the same chunk of at most 8,192 rows, so they find it in the core's cache, and pay 5 ns. The arrays are no larger than before, and are still written just before the rows are read.
