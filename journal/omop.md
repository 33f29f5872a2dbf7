# Taking an OMOP folder as it is

## The problem

An OMOP database took 55 lines of hand-written schema and a load for each table, several with `--allow-empty-days` or `--trust-ids`. The guards
that save a hospital's spreadsheet also stopped a database's sound export: `30.000` might be thirty thousand, 9999-12-31 might be no date, and a column
that is always empty could be loaded once but not twice.

## Numbers

`value_as_number` holds troponin at 0.04 and platelets at 450,000, and a column has 4 billion codes.

| Option | Why not, or why |
|---|---|
| Bounds fitted to the rows, as other drafts have | They clamp 0.5% by design, and a threshold is often in that tail. |
| A column of floats | No engine has one, and a sum's noise needs bounds. |
| Round half away from zero | 6.4999 becomes 6.500, and passes `>= 6.5`. |
| **A few fixed, wide formats, and rounding to odd** | Every test against a number with fewer places is exact, for one bit of precision. A test checks it against exact fractions. |

One setting, `literal`, says this and the two other things that are true of a database's export. Its price is that the bound on losses no longer
covers what clamping takes from such a column's sum. One value of 1e15 would otherwise stop a load, for a sum over all units that nobody asks for.

## Limits

A load stops when one table loses 2% in one year, so a limit that loses 0.5% of all tables together is not enough. The draft simulates each limit for each table and year.
No limit moves for under five patients. In a very small database one extreme patient can therefore still stop the load, and the draft says so on the terminal.

## The folder's load

These are single runs of 12 million rows into one node, on about four cores of a machine at a load of 50 to 60.

| Version | Seconds |
|---|---|
| Every table tried before the first commit | 55, 59 |
| All three changes below | 22 to 27 |

- **A wrong guess:** we thought that only the first commit needed the form of IDs. The cluster took every later table for a rival of that one, and each was uploaded twice.
- A trial costs as much as a commit. So a table with over 250,000 rows, all on new days, is not tried first.
- Sorting every key to find a repeat took 4.3 of a node's 23 processor seconds, after the trial. A bitmap now leaves few keys to sort, on another core.

Each commit outlasted the quiet time, so one such load had three merges in its course. The checkpointer now also waits while its node tries a large load, and the same
load had none. That saved no time that we could measure. It still merges after 30 seconds, so a longer load has some.

One commit for all tables would be atomic, and would apply the limit on days in order of day. It needs a new kind of entry in the catalog, and is not built.
The commits are over half of the time, since one bucket applies a load on about two cores.
