# How circuits run

Lanes need a computation whose calls and addresses follow from no row, which is cheap to build for each job and each of
about 14 classes, and which runs near the limit of memory. This is the record of `internal/lanes/circuit`.

All times are from one Zen 5 virtual machine at 3.1 GHz with no performance counters, and with a load average of 20 to 300
on 32 cores. Variants ran alternately. Differences under 5% are near the noise. "The mix" is the lanes jobs of
`bench/lanes -jobs 300` on 60 million rows and four cores, in milliseconds of one core for a job, without compiling.

## Why no call or address follows from a row

1. A `Value` has no data. The builder, the schedule and the instructions follow from heights and the program alone.
2. A `Machine` passes only those, and addresses of planes, to the kernels. A test records all calls on zeros, ones and random bits.
3. The assembly has no instruction that moves a vector's bits to a flag, a mask or a general register, and its scalar
   instructions read only arguments, instructions, cursors and lists of pairs. A test checks each line against that, and finds 14 planted leaks.
4. A histogram sorts when its pool is full, which follows from the number of rows that it was given, and so from the shape.

No test reads the compiled code of the plain Go kernels, of `pool.drain` or of `Totals.Counts`. Their source has no branch or
index on a vector. Nobody has timed a worst patient here. Power can still follow the bits. A machine's scratch keeps bits of its last slab.

## The design

| Choice | Other option | Why |
|---|---|---|
| A value is a list of one-bit wires, and an adder is its gates | A kernel for each operation on whole numbers, as in the prototype | Constants, widths, dead bits and joining bits then need no code of their own. The price is 0.3 to 0.6 µs to build a gate. |
| Threaded code with one accumulator, on tiles of 8 rows | Each gate from memory to memory. Generating machine code needs system calls. | With each node in a pass of its own, the mix took 26.7 in place of 15.4. |
| A running scan is one gate that sees its own last row, bit by bit | A kernel for each of or, last, sum and max | All four are a few such gates, and join the passes around them. |
| A sort records its exchanges | Carrying columns through the sort | Dead columns cost nothing, and results can go back to the rows that they came from. |
| The sorting histogram is itself a circuit | Its own kernels | It needs only a swap of lanes. It takes 8 to 11 µs a row of 512 slots for 74,000 groups, where counting each cell would take about 45. |
| A generator of about 500 lines | avo 0.6.0 | avo does not build with Go 1.26 until its `x/tools` is raised. Then it refuses an indirect jump ("no label for branch instruction"), and threaded code has no use for its choice of registers. |

## The limits

Bare loops in C took 0.30 to 0.37 ns for a 64-byte load or store in the nearest cache, and 0.10 for a logic instruction.
One run saw 0.17 for a load, perhaps with the core's other thread idle. So loads and stores are the limit, and not logic.
These are nanoseconds for one vector, from `go test -bench Kernels` in `internal/kernel`, in the fastest batch.

| Kernel | Limit | AVX-512 | AVX2 | Go |
|---|---|---|---|---|
| A gate with one operand in memory | 0.33 | 0.34 | 0.52 | 6 |
| With two | 0.66 | 0.64 | 1.3 | 13 |
| With two, in a single row | 0.66 | 1.4 | 1.6 | 12 |
| A running or; a fold | 0.33 | 0.50; 0.42 | 0.80; 0.74 | 17; 7 |
| A cell of a count | 0.33 | 0.42 to 0.61 | 1.5 | 11 |
| One bit of an exchange: sorting; repeating | 0.66 | 1.2; 0.85 | 1.6; 1.5 | 17; 11 |
| A code of a set of 3,000 | 0.48 | 0.53 | 0.63 | 3.2 |

Four cores that read one array in order got 3.76 ns a vector each, or 68 GB/s together. The mix's plain filters took 4.2 to 4.6,
before prefetches were spread. **So memory is the bottleneck.** The mix took 15.4 to 17.8 with AVX-512, 16.9 to 18.7 with AVX2, and 102 in Go.

## What each change gained by itself

| Change | Gain |
|---|---|
| Prefetching each input a tile ahead | The mix from 17.4 to 15.4. In C, reading 30 bits tile by tile took 13 ns a vector without it, and 4.5 with it. |
| Within that, fetching the next slab's first tile (`Expect`) | 16.0 to 15.4 |
| Spreading the prefetches evenly over a tile's instructions | 15.4 to 14.5 |
| Copying a stack's parts straight to the sort that needs them | 16.1 to 15.4 |
| Comparing from the highest bit, and exchanging in the same pass | An exchange from 2.5 to 1.5 ns a bit with AVX2. None with AVX-512. |
| Moving up to 7 bits in one exchange | 1.2 to 0.8 ns a bit |
| Loading an operand once for a tile, if it is the same in all rows | 11% to 19% on a join of every pair with AVX-512. None could be seen with AVX2. |
| One table for all sets of a code, together with three loads for a lone code | 40 sets of 100 codes from 23 to 5.4 µs a row. The second alone gave a quarter on one set. |
| A set's table of 256 low values in place of 512, or 128 | 3,000 codes in 2.2 µs a row, against 2.8 and 2.7 |
| Reusing a builder's memory | Compiling a job from 1.85 to 1.33 ms |

## Wrong guesses, and what is left

- **Fusing gates saves 16% of the gates and no time.** The mix was 2% to 6% faster without it, in each of several runs, and as fast if only gates
  that read two planes stayed apart. The package's own benchmarks showed no such effect, and the cause is unknown. Fusing stays, since the gates are the quote.
- Tiles of 16 rows, and addressing two rows from one pointer, gained nothing beyond the noise.
- Prefetching two tiles ahead, or into the second cache, lost 3% to 5%. Prefetching four or two rows at a time was like eight.
- Huge pages gained a third or more in C on one core, and nothing on the mix, where four cores share one limit.
- Running 4 or 16 jobs on each slab before the next took the mix from 17.6 to 13.7. Tall slabs leave the second cache, which limits the gain. That is for the node to do.
- A join of every pair reads its left rows from the second cache in each round. Running all rounds on one block of rows is untried.
- A map with a different value for each of 74,000 codes costs about 28,000 loads for each bit of the result, by calculation. Tables of functions of two or three bits could save a third.
