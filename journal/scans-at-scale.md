# Scans of billions of rows, on many nodes

[The store for segments](segment-store.md) had never run beyond 160 million rows or 10 nodes. This page has what one machine could tell about 5 billion rows on 200.

## Reading ahead

A core that lacked a column read it, scanned it, and only then asked for the next segment's. So the disk and the core took turns.

**The rule.** When a scan must read a section from the disk, it asks the system to fetch the same section of its next few segments. It doesn't wait for that, and later reads and checks those bytes as before.

**Why a scan's time tells no more.**

1. Which sections are asked for follows from the query, the schema and the periods. How many segments ahead is a number of the node's cores, and not of bytes. So no row starts or stops a request.
2. Whether a section is in memory depended on the segments' sizes in pages before, and does in the same way now. The advice keeps nothing in the node's own memory, so it changes no reservation and evicts no column.
3. A scan's time was a sum of steps: each read, and each segment's rows. It is now the longest path through the same steps, in a fixed graph. If a patient lengthens some steps, the longest path grows by at most their sum, which is the shift that was priced.
4. The delay still follows the last row, on the same core. Every section that was asked for is one that the scan reads before its last row, so no read outlasts the rows.

The step of a page in a section's length stays unpriced, [as it was](segment-format.md#time).
