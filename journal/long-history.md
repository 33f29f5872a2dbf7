# Does the cluster still stop at ten million jobs?

[The baseline](baseline.md) all but stopped at 10.2 million stored jobs, which is a year of the expected load, and a larger cache had only put that off.

It does not stop now. At `fe9cf2a`, one run of `bench/history` stored 11,158,265 jobs on three nodes, on a real disk, with no wrong answer. The last two rounds of 30 seconds each answered
all of the 9,000 jobs a second that were offered, at a p99 of 35 ms. [Another page](earlier-figures.md) has the figures after the fill.

The rounds ranged from 486 to 9,010 jobs a second. Other work kept the machine's load between 20 and 250, and the slowest rounds were the first ones, so they say nothing of the history.
For the same reason this run cannot show a gradual slowing, nor explain the one time-out that the baseline saw at a million. Nothing was changed for it.
