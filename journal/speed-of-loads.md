# What a load costs on segments

## The problem

Release 0.3.0 applied the limits once, on the steward's machine, and built each block once. Now every keeper applies the load itself. So 60 million visits took about twice as long on three nodes, the first job waited for the slower keepers, and feeds queued behind a backfill.

All runs here were on a 32-thread machine at a load of 80 to 900. So processor times are the better guide, and even they are about twice those of a quiet machine.

## Where the time goes

These are processor seconds for 60 million visits from Parquet, with `days_per_year: 24`.

| Step | Who | Before | After | Least that it could be |
|---|---|---|---|---|
| Check, spell and hash the IDs | The command | 23 | 9 | 2, for one SipHash a row |
| Decode Parquet, code the values, sort by day, upload | The command | 47 | 47 | About 10, if numbers were not turned into text and back |
| Cut the uploads into parcels, and store those | Each node, for its share | 14 | 14 | 2, to hash and write 1.3 GB |
| Number the patients, and apply the limit on days | Each keeper | 17 | 18 | 6, at one miss of the cache for each row |
| Describe the rows for the guards | Each keeper | 4 | Under 2 | |
| Choose rows, build and write the segments | Each keeper | 13 | 13 | 3 |

The last column is an estimate. No step stands out, and three keepers do the last three steps each. So with three copies the nodes use about four times the processor time of 0.3.0's, and **a large load is still slower than there.**

These are all runs of that load on three nodes, in seconds. Release 0.3.0 took 35, 33 and 26. This design took 67 before the changes below, 54 after most of them, and then 40 and 36. The machine grew quieter meanwhile, so that fall is not their gain.

## What changed

| Change | What it gained by itself |
|---|---|
| An ID that differs from a checked one only in its digits is not checked again | The command's time fell from 70 s to 57 s. |
| A day's ranks are summed column by column | Over half of the 4 s above |
| A bucket admits one run while it stores the last | No processor time. The longer stage has 59% of the work, so it can gain up to 1.7 times with cores to spare. This machine had none. |
| Maintenance lists the files of each derived state once, and rests in proportion to its work | The nodes' time for 200 loads fell from 29 to 34 s, to 16 to 21 s. |
| A trial's tallies travel in gob and not in JSON | Ten years of one bucket are read in 2.1 ms and not 9.1. One day takes 76 µs and not 7. |
| A small load passes all queued large ones but the first | A feed waits for one part of a history, and not for all. It still waits for that one. |
| A few late rows are spliced into a large day | See below. |

## Late rows in large days

One row for each of 64 days, which had 450,000 rows of 256 columns each, took 9 to 14 s to commit. The trial decoded all 29 million rows, and the merge built them again.
With [additions](first-history.md#rows-beside-the-segment) the trial reads only the patients and the sources, and the commit took 2 s. But a count then still had no answer within 10 s, because of the merge.
So a day that gains under one row in 64, all of new patients, is now spliced: the stored rows are copied bit by bit around the new ones. The count was then exact 5 s after the append began, and the node had used 6 s of processor time.
A late row of a patient who has one on that day already still has the whole day built again.

## Set aside

| Option | Why |
|---|---|
| Only a majority of the keepers applies a large load, and the others copy its files | It would save a third with three copies, and two fifths with five. But jobs go to any keeper, and would have to know which ones have the load. |
| Let a feed commit during a backfill's trial | The feed changes kept days and patients' numbers, so the trial would have to run again. |
| Give the coder Parquet's numbers as numbers | About a quarter of the command's time. Every rule for bad values reads text, so it needs a second path through all of them. |
