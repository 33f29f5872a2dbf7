# A trial of convoys, offers, large products, stated waits and large loads

I tried these for 30 minutes on real processes, and read their code while the longest run went on. Other work kept the machine's load at 45 to 360 on 32 cores, so the times show only that jobs end.
Most runs had one year of the health dataset, with 4.6 million rows, under (10, 10⁻⁷) and beside it under a larger cap. I compared their answers with DuckDB's, and audited their charges.

| Run | What happened |
|---|---|
| Both mixes from about 100 clients on three nodes of one scanning core; then fewer, with a kill, a pause, loads and erasures. Some hung up or cancelled. | Every job was answered or cancelled. A light analyst's median rose from 10 to 50 ms, while the flood's was 2.5 s. |
| About 80 clients on nodes of 128 and 256 MiB | Nothing deadlocked. The slowest job took 61 s. Nodes reached 216 and 306 MiB. |
| One node's reads of a file took 0.3 s, or hung | Every job was answered within 14 s. |
| A file hung on all three holders for 90 s | Jobs that didn't need it took up to 9 s. The others were answered once it was back. |
| Nine nodes of one or two cores: an upgrade from 0.3.0, an overload, a kill, a pause and an emptied disk | No job was lost. |
| Seven unequal nodes for 20 minutes, with 133 kills, stops, pauses, slow disks or loads | 35,947 answers were each charged once. Of 275,826 cells, 4.8% lay outside their intervals, and none far outside. The slowest job took 29 s. |
| The top ten of counts, sums and patients, 9 to 16 at once, at the most cells that nodes of 2, 4 and 8 GiB accept | All that were not cancelled were answered. The largest node reached 1.2, 1.6 and 2.9 GiB. Those sizes were set by `memory_mib`, and few rows were in memory. |
| Loads of 33 and 11 million rows with a node killed midway; then appends of 1 to 4,097 rows, replaced days, corrections, deletions and restarts | Plain counts equalled DuckDB's after every step. |
| Waiting jobs under five policies, with a day of 2 s | No job ran before its quote's least wait. |

## What was wrong

- **A convoy could show where one scan's rows ended.** I found that by reading, and [mended it](convoys.md#a-third-reading). The first two runs passed again afterwards.
- **A list of jobs gave the least wait of each job's last reading,** however old. It said 106 s when 94 were left. A list now names no wait and no queue. A job's own reply may be five seconds old when its request arrives, which the manual now says.
- **A job that could run at any moment was told a least wait** of one or two seconds. It now gets none.

## What is open

- **A scan that runs alone also has steps that cannot pause,** between its rows and its delay. Emptying a table of a million cells took 1.4 to 1.8 ms, where a slice is 0.25 ms. Renewing a distinct count's tables for each bucket, and reading the disk, are others.
  A request that waits for the core can feel them. The machine was too busy to measure what that tells of a patient. Mending one of them would leave the rest, so this is a [known issue](../README.md#leaks-about-patients).
- **The top ten of a sum is refused for 116 to 146 facilities** by 74,000 diagnoses, free of charge, as `query_too_complex`. It is accepted for 113, and from 152 to 226.

I found no fault in the rule for reading an index, the jitter of days that no total has, or the argument for offers. I checked the first two by reading alone.
