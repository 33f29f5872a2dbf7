# Building slabs

## The problem

Segments have a bucket's rows by day, and a circuit needs them by patient, in planes of bits. [Slabs](shapes.md) are built again from the whole history after each change, so the aim was 3 core-seconds for 60 million rows.
The prototype set one bit at a time.

## The method

1. Count each patient's rows, and seat the patients who need the tallest slabs first.
2. Pack each row into one or more words, with the day in the top bits and the columns after it. Rows then compare as their words do.
3. Deal the rows out to their patients, oldest day first, so that only the rows of one day need sorting.
4. For each slot, take one word from each of 512 lanes and transpose them. That gives 64 vectors, which are the planes' bits.

Empty slots get AES's key stream in every column. Their days can't be random, since a lane's days must never fall. They rise evenly to the day of the first row, from a random start.
So a patient who is there from the first day has zeros in the days of their empty slots.

## What was measured

    go test ./internal/lanes/slab -run - -bench Health -benchtime 2x -cpu 1 -patients 240000

That is 60 million rows in 108 million slots, and 0.65 GB of slabs. The machine had more busy threads than its 32 cores, and equal runs differed by up to half. These are seconds of one core, in three alternate runs:

| From | First version | Now |
|---|---|---|
| Decoded rows | 4.9; 5.5; 4.5 | 3.8; 4.0; 4.4 |
| Segments | 5.7; 4.8; 5.9 | 4.6; 5.4; 4.6 |

The best run that I saw took 3.1 s from decoded rows. So the aim is not shown to be met. Each change's gain is from the profiles of alternate runs:

| Change | Its step before | After |
|---|---|---|
| AES in place of ChaCha8, and before the vectors are stored | 0.54 s | 0.18 s |
| Counting in 4 bytes for each patient, one table at a time | 0.21 s | 0.09 s |
| Three steps of the transpose at a time, in registers | 0.52 s | 0.43 s |
| Dealing in two short loops, so that misses of the cache overlap, and no longer clearing the words first | 1.4 s | 1.1 s |
| One buffer for all tables | 1.22 GB of fresh memory | 0.99 GB |
| Not kept: dealing first to slabs, and then to lanes within the cache | 1.6 s | 1.9 s |

I expected the transposes to matter most, and then that two levels of dealing would end the misses. Neither was so. Each row still has to look up its patient's slab, and much of what looks like misses is the first touch of
fresh pages. On that machine a plain loop takes 0.84 s to touch 1.2 GB for the first time, and 0.06 s for the second.

## What is left

| Step | Seconds in the best run | What would shorten it |
|---|---|---|
| Dealing | 0.9 | Huge pages, or memory that is used again. A pure package can't ask for either. |
| Gathering, transposing and storing | 0.85 | The same, and a vector kernel for the transpose |
| Sorting each day's rows | 0.3 | |
| Packing | 0.3 | |
| Decoding segments | About 0.7 more | Decoding into buffers, and not the sources and keys |

A node should not build for each of a night's loads. One build can serve several steps of the counter. Slabs are also independent of each other, so several cores could fill them.
