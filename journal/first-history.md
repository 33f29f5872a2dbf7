# A first history of five billion rows

## The problem

A new dataset had five buckets, and they were cut only between loads. So five groups of nodes had to take a whole history, and then cut it three times.
And a history comes from many senders, each with all ten years of its own patients. Each such load decoded every stored row and wrote every segment again, so the work grew with the square of the number of senders.

## A stated size

The schema's `size` gives the patients and the rows that the steward expects. It is one more lower bound in the rule that already cuts buckets, so it also works on a dataset that has rows.

**Why it is private.** The size is a setting, like the cap, and no row moves it. It enters only by a maximum with values that already follow from noisy counts: the size class, the number of buckets, and the size of a bucket's next area of numbers.
The thresholds and their noise are as before. An empty bucket has no secret seed yet, so cutting one draws no noise and opens no area.

| Option | Verdict |
|---|---|
| Guess the size from a load's first parcel | One patient's rows would count thousands of times, and the noise would not hide them. |
| Fix the buckets in the entry that creates the dataset | A second rule, and no help before a backfill of an existing dataset |
| Cut by the stated size, and let areas open as patients arrive | 500,000 patients who come in many loads get 789,000 numbers, which is past the 750,000 at which a bucket is cut. The target would have 80 buckets. |
| **Also size the first area for the stated patients** | 641,000 numbers and 40 buckets. Chosen |
