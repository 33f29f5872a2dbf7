# A new dataset starts with one bucket

## The problem

Each bucket has its own slab for the worst patient, its own noise on its shape, and its own segments. By calculation, OMOP takes 3.8 slots a row in one bucket and 12.3 in five. Every dataset started with five.

## The choice

**A dataset of several tables starts with one bucket. That is cut in five,** when it has about 500,000 patients, when the dataset leaves the lowest size class, or at once if its `size` says that it will.
From then on it is like any stored dataset, so placement and the spread over 200 nodes are as they were. While there is one bucket, there is one group, which every node holds.

| Option | Why not |
|---|---|
| Cut 1 into 2, 4, 8 and so on | A bucket's number would mean different hashes in old and new datasets, and placement would need two families. It saves little: five buckets of 100,000 patients take [2.0 slots a row](shapes.md#padding), and one of 240,000 takes 1.8. Each cut also counts everybody again, with more noise. |
| One bucket for a single table too | Such a table mostly gets plain scans, which have no slabs to pad, and its bucket may have 3 million patients. One bucket would apply and merge their whole history on a few cores, and count distinct patients on one. Its slabs are low too, with a few rows a day. So the standard mix runs on just the buckets that it had. |
| Choose by the number of nodes | Nodes come and go, and buckets are never joined. |

## Measured

15 million rows of `ration synth health` on three nodes, which shared eight busy cores with other work. The second column also has [packed segments](packed-segments.md).

| | 0.5.0, five buckets | One bucket |
|---|---|---|
| Three loads | 12.6 s | 12.5 s |
| Then, until all is merged | 47 s | 2 s |
| The most memory of a node | 968 MB | 655 MB |
