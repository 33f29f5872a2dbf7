# Totals that serve any constants

## The problem

The first [totals](scan-speed.md#totals-or-shared-scans) held plain cells for runs of 28 days, and a job read every cell. That served the standard mix's
three counts, but not its mean by two keys under two ranges, which has 3.3 million cells. That mean was then most of the mix's scans, and on 600 million visits
it alone would have read more than memory delivers. Every week's job still compiled a program and read rows.

Figures are from 10 virtual cores of a Zen 5 machine that other work shared. Differences under 10% between runs mean nothing.

## Options

| Option | Verdict |
|---|---|
| Plain cells, with a higher limit | Reading 53 MB is slower than reading the rows of 112 days. |
| **Running sums along every column** (kept, `a3a51c3`) | A range is two cells. The mean reads 441 cells of a total, whatever its constants are. |
| Coarse cells, and rows for the rest | The rest must be found by sorting or skipping, so the time would follow the rows. |
| Totals for exactly the ranges that are asked for | Five would serve 85% of the mix, but that is nearly a cache of results, and all five end every night. Not built. |
| Totals on the node that asks, fetched from the holders | On paper it halves the calls. But each of 200 nodes sees a kind of wide job every three seconds at 2,000 jobs a second, and would take minutes to earn its fetches back. Not built. |

With warm totals, scans fell from 47% of the nodes' time on the mix to 15% to 20%, and a job from about 2,300 µs to 1,750 µs in all.
What is left is the means of the 7 and 30 newest days, and those of ranges that end anywhere.

## When to build

The rule is rent or buy: a period counts the time that scans have lost for want of its total, and gets one when that equals the cost of building.
The count halves every 15 seconds. Both times are estimates from the schema, since the number of rows may decide nothing. So a small dataset under
thousands of jobs a second builds totals that it has no need of, within their eighth of the memory.

- **I priced a word at 8 ns, and it took 30 to 100.** Fresh memory on a virtual machine faults twice. Eight totals were built at once, each took a second,
  and the p99 of that second was 959 ms. With one at a time and the higher price, no second's p99 passed 90 ms.
- **Periods of 448 days** saved three totals of 17, and held one job up for 2.5 s. They were dropped.
- **One at a time then starved.** In a full node the builder had one turn among hundreds, so the node stayed full for want of the totals: 3,262 and then 3,509 jobs a second,
  with 12% and 18% refused. Building first and keeping the core (`ac8bd9c`) gave 3,948, and then all of the 5,000 that were offered.
- **Building in the background** would spare the one job its half second. But it is a pass over the rows that no charge has paid for. In a job, it replaces that job's
  own pass, and the job's jitter is widened by as much as a row can move a table that is not in the cache.

The mix keeps about 12 large totals, or 600 MB on a node that has all days. Leaving out NULL's cells and using half words for counts would save 45%, and was not done.

## Longer stretches for a stripe

Runs of 28 days were dealt to the ten stripes, so a year reached all ten. With stretches of 112 days a node holds as much, three years still make nine
calls, and a year makes four. On 30 nodes with 5 replicas, the mix went from 1.50 calls a job to 0.83. A node of a large cluster also needs just one large total for its stretch.

The prices are that a dataset of one year lives on four stripes, and that stored blocks move once. Thirty nodes of release 0.2.0 answered every job rightly straight after
the upgrade, and were healthy within 6 s, on 2 million rows. Five stripes would have made 0.98 calls, and doubled what a node holds.
