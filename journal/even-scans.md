# Even scans

## The problem

Over half of a node's time on the standard mix was delay. A week's count reads its rows in 30 µs, and then spun for 2 ms, and a mean for 15. The jitter is the shift times 20,000 to 100,000, and the shift was 27 to 230 ns.
Yet a row's own work is under a nanosecond. The rest of the shift pays for what one row *might* do: break a pattern of addresses, or make the processor guess a branch wrongly.

## The design

An *even* scan has no such address or branch. It is a node's own choice, as a [steady](steady-scatters.md) one is, so **no price changes.**

- It counts only by pairs, or by the lengths of whole runs, which it reads from fixed places. It has no scatter, no weighing of runs, no bitmap of codes, no index, and no test that is made from the starts of runs or days.
  The compiled program is checked for that, so a scan that needs anything else is not even.
- It works on all chunks of every tile. It makes a mask, with no branch, for the first tile and the last three, which are the only ones that can have another day's rows.

## The argument

1. **A window's instructions follow from its number of tiles alone.** Its addresses follow from that and from where it starts. No row's value decides either, and nor does the place at which a day or a run ends.
2. **That number is (rows + *u* + *v*)/8,192, rounded down, plus a constant,** for fresh uniform draws *u* < 512 and *v* < 8,192. So one more row moves a chance of 1/8,192 from some number of tiles to the next.
3. **So a row's shift is *e* = *T*/8,192, where *T* bounds a tile's time.** A day has no further shift. *T* is 4 µs, plus 1 µs for each plane that is read, plus four times the measured cost of the program's kernels.
   This shift can be measured, since it is the same for every row: a million more rows take a million times as long. The old one had to allow for whatever a benchmark could not resolve.
4. **The jitter follows [as for a steady scan](steady-scatters.md#the-argument),** with this *e* and *b* = 0. So the price and the proof's margin hold.
5. **A tile is small beside the delay.** Let *p*₀ and *p*₁ be the delay's density, and the same a tile later. The two neighbours have mixtures of those whose weights differ by *q* = rows/8,192. By convexity their χ² is at most *q*² times that of *p*₀ and *p*₁,
   which is about (*T*/*s*)². That is what a plain shift of *qT* loses. It needs *T* well below *s*, so **the jitter is never below 4*T*.** Real tiles take a third to a tenth of *T*.
6. **The choice is public.** It follows from the query, the segments' layouts, the processor, and the estimates that choose a steady scan.

### What is left

- **Set bits** slow a processor by [up to 0.7%](set-bits.md). For the patient's own rows that is within *T*.
- **Rows of days that the job doesn't read** move [where a window starts, and the planes' pages](segment-format.md#time), by about 0.1 and 0.7 ns. No day paid for that before either. It is now hidden by a shorter delay.
  At the least *e* of 0.5 ns, a scan reads no plane. With planes, the two are a small part of *e*, since both grow with the planes: under a tenth for the filters that were measured, so under 1% of the job's price for time.
- **A row moves the start of its segment's later windows** by a chunk, with a chance of 1/512. That changes no count of lines, and the 4 µs allow 250 ns for each such move.
