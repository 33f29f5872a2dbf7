# Distinct counts are quadratic in the rows

**Found by** reading [the design](../distinct-patients.md). A large count is charged, and then runs with no deadline.

**Cause.** Each pass holds one share of the patients, and reads every row. On one busy core a row took 31 ns in a single pass, and 5.7 ns in each of 64. A node of 4 GiB holds about 9 million rows
a pass, so by arithmetic 600 million rows take about four minutes of one core for each count, spread over the nodes that hold them. Such a job does end. It has its user's share of the cores
until its first deadline, and then starts again in the background. On a node of 32 MiB, a row took about three times as long over 12 million rows as over 1 million.

**Gone with segments,** which mark a bit for each patient. The same script then took 16 ns a row over 1 million rows, and 8 ns over 12 million, in one run on a busy machine. It was removed. What follows holds for day blocks, until they have migrated.

A refusal or a deadline that followed the real number of rows would leak it, or leave a charge unanswered. Linear time needs the rows stored in the order of their patients'
hashes, or spilled to disk, and neither was built.

Two smaller changes were weighed and not made. Counting the passes in the planner's estimate, at its nominal 100,000 rows a day, would refuse queries that run well, and still not bound a
larger dataset: no public fact limits the rows. A limit on the number of passes would bound the time by giving up the bound on memory.
