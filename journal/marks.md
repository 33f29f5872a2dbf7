# Marks: reading fewer planes in lanes

## The problem

Circuits are half of a node's time on the cohort mix, and over half of that is waiting for memory: about 4 ns for each vector of a plane, against 0.5 for a gate. A count of patients with a disease reads 30 planes.
Thirteen of them only say which slots have a row in the job's range of days, and most jobs have one of a few ranges.

## The design

A *mark* is one plane that is set in a table's rows of a range. If no Read of a table yields its days, the circuit reads the mark in their place. A job that finds none makes it, slab by slab, just before it runs there.
The second job to ask for a mark leaves it in memory, up to an eighth of the memory for columns. Marks go with their set, so an erasure reaches them.

A Read's filter is split at its ANDs, and each part that spares six planes has a mark too. A disease then takes 1 plane in place of 17, whatever the job's days. A study asks for the same concept sets in every step, and analysts ask most about common diseases.
Such a mark is named by the hash of the filter and of its columns' sizes in the job's revision, since those decide the code of NULL. One circuit makes all marks that a job lacks, so many sets of one column still share a table.
If marks don't all fit, one makes way only for another that is asked for twice as often. Fresh memory is dear: its first touch took about as long as one use saves.

## Its time

1. **Making a mark is a circuit too,** and its gates are in the job's quote and so in its jitter.
2. **Which marks are kept follows from requests and shapes.** One comes into use only after its job's delay.
3. **A quick job shows that others have lately asked about the same table and days.** [Running totals](running-totals.md#time) and the columns in memory show as much already.
4. **With a filter's mark it shows that others have used that filter.** A free answer shows the same of a whole question, so these marks follow the same setting. Unless the dataset's reuse is `anyone`,
   the analyst is a part of the mark's name, and of its count of requests. Others then feel only that the room is in use, and how often some mark that they can't name is asked for.
5. **A mark's bits follow the rows, but no call or address does.** Reading them is reading a plane.
6. **A job that finds a mark takes its jitter from the gates that it really runs** on its dearest slab, with the making of the marks that it lacks. [The shift](set-bits.md#the-shift) is in proportion to those.
   It takes and holds all marks before its first slab, so the jitter follows from earlier requests and paid times alone. A second reader accepted 4 to 6.

## Measured

Two nodes ran the mix side by side, each on three cores of a busy Zen 5, with 60 million rows, a vault and the cap (10, 10⁻⁷). These are three runs.

| | Jobs a second | Median, ms | Circuits' part of the time |
|---|---|---|---|
| Before | 65; 74; 72 | 101 to 105 | 49% |
| With marks | 67; 79; 77 | 87 to 90 | 45% |

So circuits take about an eighth less, where I had calculated a sixth. Of 300 answers none was wrong.

Marks of filters ran on an idle Zen 3, with four nodes side by side on four cores each. Each cell is three runs of 12 s, with the same traces for all four.

| Jobs a second | The first replay | The second |
|---|---|---|
| Marks of days alone | 118; 119; 122 | 111; 121; 118 |
| With marks of filters | 123; 121; 130 | 124; 133; 129 |
| Marks of days alone, and [scans on all four cores](cores-for-scans.md) | 136; 133; 152 | 143; 144; 141 |
| Both | 149; 142; 151 | 160; 158; 155 |

A job in lanes read 127 MB of planes before, 102 in the first replay and 94 in the second. I had expected twice the gain. Many of the mix's bytes are days, values and lists of exclusions, and the first replay pays for fresh pages.
The gain rests on repeats: the mix draws its diseases from a Zipf distribution over 1,000. The shorter jitter of point 6 came later, and was not timed by itself.

## Not built

| Idea | Why not |
|---|---|
| Fetching the whole next slab in order | In a loop in C on one core, it took a vector from 3.4 to 2.4 ns in slabs of 54 rows. From 144 rows on, which is most of the bytes, it gained nothing. |
| Prefetching only four rows with AVX2, or into the second cache, or past the caches | None could be told from the present way on Zen 3, in runs that shared a saturated memory. With no prefetch the mix took a third longer. |
| A mark for each patient, for criteria | It is a hundred times smaller, but serves only a third of the mix, and only on the same days. |
| One compiled circuit for all jobs that differ only in their marks | [Built since](shorter-scans.md), as is a second stage for fits. |
| Slabs of recent years | Lower slabs need counts of their own, and the reserve for shapes has no room for those. |
| One pass for several waiting jobs | It gained 22% of the circuits' time [in a trial](circuits.md#wrong-guesses-and-what-is-left), and only with a queue. Each job's end would show the others' set bits, so all must end together, as in a convoy. The median would double. |
| Compiling a fit's pass once for all classes | Compiling is 45% of a node's time in `adjusted_effect` on 3 million rows. Sharing it needs a circuit in two stages, whose second has the same slots in every class. A study already meets its aim. |
| Deriving slabs from a file | By calculation it halves a build of 1.4 GB, to 11 s of one core. That is still far from 2 s. |
