# Totals, shared scans and faster kernels

## The problem

Scans were about 70% of a node's time. The aims were 15 times DuckDB on the standard mix, 10 times on varied queries, twice the
speed on long filters and on all aggregates, and 1,500 jobs a second on 600 million visits. **This first round missed all five.** The second is in
[scan-memory.md](scan-memory.md).

Figures are from 16 cores of a Zen 3 virtual machine with AVX2, on 60 million visits, unless they say otherwise.

## The limits

- **Memory bounds the mix and long filters.** The mix reads 2.1 bytes a row, and takes 0.5 ns a row and core: 67 GB/s in all. That is
  twice one core's time, and no kernel can change it. Only reading fewer bytes can.
- **Additions bound varied queries.** A row that fails its filter must still be added, or the time would follow the rows. Most
  of these queries scatter once or twice, at about 0.5 ns a row on a core that is alone.

## Kernels

Nanoseconds a row and core for scans alone, as the median of three runs on a seed that was not tuned on. Runs differ by up to 25%.

| After | Mix | Long filters | Thousands of cells | All aggregates | Varied |
|---|---|---|---|---|---|
| `1f58b1b` | 0.50 | 1.62 | 1.55 | 1.32 | 1.59 |
| Evening out the steps (`fa629f1`) | 0.51 | 1.64 | 1.70 | 1.44 | 1.86 |
| Lists looked up 256 codes at a time (`2625818`) | 0.52 | 1.29 | 1.81 | 1.50 | 1.84 |
| Squares by runs, and counts of narrow codes (`58f7ee6`) | 0.52 | 1.29 | 1.65 | 1.25 | 1.71 |
| Denser tables (`a3d7dd0`) | 0.51 | 1.21 | 1.75 | 1.32 | 1.73 |

In a sitting of its own, decoding rows in any order (`8c67a4d`) then took varied queries from 1.75 to 1.56, and all aggregates from 1.28 to 1.18.
So on varied queries the kernels only won back what the steps cost.

- An earlier attempt at lookups lost, because decoding took three times as long as the lookup. This one stops at bytes and never puts the rows in
  order. On one Zen 5 core it took long filters from 1.13 to 0.66, but sixteen cores wait for memory.
- I expected the circuit's vectors, 1,024 bytes apart, to fight for cache sets. Spacing them out changed nothing.
- Choosing a band's bits in one instruction cut a median's circuit from 680 instructions to 450, and its time by nothing that I could measure.

What is left of varied queries is flat: scatters 39%, the circuit 18%, decoding 15%, pairs 5%, and nothing else over 3%.

## Totals or shared scans

**Shared scans** (`4d3b9a7`, removed in `74dd95d`) gave each block to all of a core's waiting jobs while it was in the cache. This
was timed without a scheduler, so it is the most that the design can gain.

| Jobs that share a core's pass | Mix | Long filters | Thousands of cells | All aggregates | Varied |
|---|---|---|---|---|---|
| 1 | 0.51 | 1.24 | 1.74 | 1.27 | 1.74 |
| 16 | 0.40 | 0.83 | 1.52 | 1.14 | 1.59 |
| 50 | 0.34 | 0.74 | 1.51 | 1.09 | 1.59 |

It needs a deep queue to gain a fifth, and makes a week's job wait for three years of somebody else's.

**Totals** (kept) took 42% off the scans of the mix, by a node's profile. Three of its four shapes fit. The mean by two keys with two
conditions would need 3.3 million cells, and is now most of the mix's time.

- Totals by day would take 28 times the memory, and reach only the 15% of days that lie at the ends of ranges. Totals by year would save 39 additions
  of a small table. Neither was built.
- At first any kind was built once four scans had wanted it. With hundreds of kinds, building took a quarter of a node's time for
  many seconds, so it is now rationed.

## Whole jobs

Three nodes and the load on the 16 cores, for 6 seconds, with `WAIT=30s bench/cluster` and every answer checked. The rate is of answers until the last
one. In the third round the host took the cores away for minutes in all, and both releases suffered.

| Workload | `1f58b1b`: offered; answered | `7f065cd`: offered; answered | DuckDB's peak, in another sitting |
|---|---|---|---|
| Standard mix | 3,800; 3,817, 3,810, 3,660 | 5,500; 5,265, 5,511, 3,210 | 517 to 685, and 997 to 1,167 with the same totals |
| The same without totals | | 3,800; 3,739, 3,458, 3,602 | |
| Varied | 1,700; 1,526, 1,537, 1,519 | 1,900; 1,741, 1,810, 673 | 183 to 242 |
| Long filters | 1,300; 1,251, 1,260, 953 | 1,800; 1,665, 1,641, 1,417 | |
| All aggregates | 1,500; 1,437, 1,470, 942 | 2,000; 1,928, 1,894, 1,270 | |

Each rate was chosen to be near that release's limit, so a figure that equals its offer is a lower bound. On 600 million visits the mix was answered at 700
to 741 jobs a second of 750, with a p99 of 200 to 658 ms. The mean alone would read 108 GB/s at 1,500.

My first comparison offered too much with no wait, and showed no gain. That measures which jobs a release refuses: refusing the few wide
ones makes any release look fast.
