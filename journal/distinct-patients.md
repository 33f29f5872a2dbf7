# Counting distinct patients without telling which rows matched

## The problem

The first design (`b41e62b`) kept a set of (group, patient) pairs, and merged and sent only those that passed the
filter. A scan took 32% longer when half the rows matched than when none did, and its replies grew from nothing to
hundreds of megabytes. So the time of one cheap job told roughly how many patients matched. Its memory also grew
with the data.

## The options

| Option | Verdict |
|---|---|
| Keep the set, and send failed rows as a spare group | On paper: a patient with rows on both sides of the filter takes two entries, so the size still depends on it |
| Keep one entry for each pair, with a flag | On paper: filters no longer matter, but a `CASE` key is a filter too, and changes the number of pairs |
| A sketch, such as HyperLogLog | Not exact, and one patient can move it by more than the sensitivity allows |
| An entry for every row, placed by the patient alone (`8ac53cd`) | Kept |

Nothing is dropped before the end, so a reply's size is a function of the number of rows. Counting must not depend
on the pairs either, so there is no table of pairs. A table of *patients* names each entry, a counting sort brings a
patient's entries together, and each group remembers only the last patient that it counted. That step has no branch.

| Three years, 60 million rows, on a busy machine | Set of pairs | Entry for every row |
|---|---|---|
| Half the rows matching against none, 30 days | 1.32 | 0.97 to 1.01; the control gave 0.99 to 1.01 |
| One core, no keys | 1.1 s | 1.3 to 1.6 s |
| One core, by diagnosis | 1.4 to 2.0 s | 1.4 to 1.8 s |
| 8 nodes, without the network | 0.6 to 1.1 s | 0.6 to 0.7 s |
| Bytes sent | 326 to 461 MB when all match | 482 MB always |

The first journal called padding unbearable. It cost little, because a node seldom sees a patient twice in its eighth
of the days, so removing repeats there had never saved much.

## Bounded memory

At 600 million rows the entries take 4.8 GB. Splitting replies by blocks would still bring all of them to one node, so
the job is split by patient: each pass scans every block and keeps one share of the hashes. A first, cheap scan counts
the rows. A fixed share size would let one row decide between, say, two passes and three, which is a large and exact
signal, so the size is drawn at random.

- **Passes for all measures together** grew with the square of their number. Each measure now has its own.
- **The cost is still quadratic in the rows,** since each pass reads every patient. Storing patients in the order of
  their hashes would let a pass skip the others, but the orders are spent on the keys.
- Over real sockets, with passes one after another, 60 million rows took 2.0 s. Two at a time, with buffers that grow
  in fewer steps, took 1.6 s. Both were at a load average of about 300.

## The methods in 0.6.0

| Groups | Method | Memory for a bucket |
|---|---|---|
| Up to 512 | Each row sets the bit of its patient and group. | A bit for each patient's number and each group, both rounded up to a power of two |
| More | Each row gives an entry. The entries are sorted by patient, and each group remembers its last patient. | About 5 bytes a row |
