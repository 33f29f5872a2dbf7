# Trying a folder's tables for less

## The problem

Since [every table of a folder is tried before any commits](bugs/large-table-stops-half-a-folder.md), the nodes applied each table twice. A first OMOP load took 64% more of three nodes' processor time than in 0.6.0.

## The options

The figures are from `bench/folder`, on `ration synth omop --patients 100000 --rows 5000000 --from 2017-01-01 --days 3652`, with three nodes on four busy cores.
Each build ran three times, in turn, and each row adds to the one above.

| Build | The nodes' processor time, in seconds | The load's time |
|---|---|---|
| 0.6.0, which tried no large table on new days | 27.3, 28.9, 33.2 | 10.2 to 12.4 s |
| Every table is tried | 45.5, 47.4, 49.8 | 14.7 to 17.5 s |
| **One keeper does a dry run,** and a folder's tables go to different ones | 38.2, 39.1, 40.3 | 13.8 to 14.9 s |
| **A dry run on empty days builds no segment** | 33.7, 35.4, 35.8 | 12.4 to 15.1 s |
| **The search for a key that is there twice decodes only keys** | 31.1, 33.7, 34.7 | 12.2 to 12.8 s |
| A new segment's pages are written before they are read. Not kept. | 30.2, 31.1, 37.2 | 11.7 to 13.6 s |

All keepers try a large load so that none must apply it after its commit. No commit rests on a dry run, since the commit draws a new seed, so that work was always thrown away.
If the one keeper fails, the next is asked at once. If it only hangs, the next is asked after 10 s, and a second more for each 5 MiB of parcels.

A dry run needs a run's rows again only for spans, or to see which emptied days crowd rows out. Otherwise it forgets each run once that is tallied. The bucket's model checks that the tallies stay the same.

A second reader compared 15 dry runs of one table with their commits, under three sets of limits, and the reports agreed. A folder's later tables can drop more than its dry run says, as in 0.6.0.

| Not built | Why |
|---|---|
| Keep the dry run's state for the commit | The earlier tables' commits give patients their numbers and use up their days, so it is the wrong state. |
| Try the tables in a chain, and commit those states | It would halve the work, and find stops that depend on earlier tables. But a node would hold every table's state at once, and the seeds would have to outlive their requests. |
| Skip the trial of a table that has no rows yet | It can still stop for what it loses, after the others have committed. |

## What is left

About a sixth more than 0.6.0, which is one keeper's reading and tallying of each table. The loader's samples of IDs take 3% of its time, and were left alone.
So were the checksums of a vocabulary's pages, which a profile puts at 4% of planning concept sets: testing a page less often would let a damaged one give a wrong answer.

Other loads are as fast as in 0.6.0, within this machine's noise. `bench/load` on 12 million visits took 21.4 to 28.0 s of the nodes' processor time, for 23.4 to 27.5 s, in three runs each.
A night of 40 sources in `bench/feeds` took 9.4 and 10.6 s, for 9.7 and 13.1 s.
