# Integers and totals in lanes

`internal/lanes/integer` turns a program's expressions into circuits, and `internal/lanes/total` its aggregate. Both must give exactly
what `internal/cohort` gives. A circuit pays for every bit in every slot, so the problem is to compute as few bits as possible.

Gates below are `Circuit.Gates` for one slot. They count the machine's loads and stores too, so an adder takes about five a bit.
I compared gates and not times, because the machine was shared. `TestUsualOperationsTakeFewGates` and `TestUsualAggregatesTakeFewGates` have the cases.

## How a number is held

| Option | For | Against |
|---|---|---|
| Two's complement (not built) | Plain adders | A day takes 16 bits for a range of 12, and `day + 30` takes an adder |
| Bits above the least value | The fewest bits, and a constant is free | A difference or a stored code needs a second adder to start at 0 |
| **The same, with adders put off** | Both | An `Int` has one hidden field |

A chain of sums and multiples stays a list of terms until its bits are needed. A comparison then takes only the carries, and terms with one row
are added to the constant first. An `Int` that was made by adding a constant remembers its *origin*, and the next operation starts from that.
The builder drops the adder if nothing else needs it.

| Operation, on days of 12 bits and codes of 17 | Gates |
|---|---|
| A day against a patient's day plus 30, and against another day | 16, 14 |
| A stored value against a constant. Decoding it would take 99. | 20 |
| Whether two days are 1 to 30 apart: two signs, and then one subtraction and a range | 90, then 68 |
| The days between: one adder of three inputs, and then two plain ones | 128, then 113 |
| Times 365, by signed digits | 284 |
| The week, by long division with a constant | 169 |
| The month, by two such divisions. Up to 16 months are looked up. | 446 |
| A product and a quotient of two columns | 2,230, 1,515 |
| 37 codes in a row, and 2,000 scattered ones | 17, 2,049 |

A stored column is its own sort key, since NULL is stored as 0. That alone took the mix's `last-value` from 25.0 to 15.8 million gates, and its scratch from 31 MB to 3.6.

I did not try division by a reciprocal. By my count it needs more gates than long division at these widths, and it gives no remainder.

## How a total is counted

The first version chose by fixed thresholds. Now each batch of measures estimates the gates of four methods: count the rows as they are, fold each
lane to one row for each cell that it can reach, mark each patient's cells, or sort away a patient's repeats. These are for 200 slots.

| Aggregate | First | Now | What changed |
|---|---|---|---|
| Patients by 60 regions | 500 | 152 | One fold for each pair of two one-hot halves, and no decoding |
| Patients by region and sex | 1,514 | 354 | The same, with the keys' bits side by side in place of their sum |
| Patients by their first 3 of 74,000 diagnoses | 22,908 | 1,133 | A limit on groups bounds the rows that a lane folds to. It also needs no sort. |
| Rows by a patient's first region | 1,399 | 165 | The least of (day, codes), in place of a sort |
| A sum of 2 rows a day | 1,830 | 668 | Only a day's last few slots are sorted |
| Rows by a patient's one district of 400 | 65 | 65 | Both versions fold first |
| Patients by 74,000 diagnoses, with no limit | 20,889 | 20,889 | Nearly all of it is the circuit's sorting histogram |

In the mix, `patients-by` went from 23 and 66 million gates to 8.8 and 19.1 by the folds, and to 8.0 and 16.9 with no adder.
That is about 145 and 305 a slot. The prototype's source has about 100 and 250, without its loads and stores.

Recording these two packages' gates took about 3.5% of the mix's processor time, so I left it.

## Wrong guesses

- **That `cohort`'s restated filters and keys could be shared.** They need a code with NULL folded in, which costs an adder and a choice for each bit, and
  they divide by a number that varies. Only the rules for ranges (`cohort.RangeOf`) and the result's scan (`Program.Result`) are shared.
- **That a stored filter is two-valued.** A code that was declared after the program's revision passes neither a test nor its negation. The naive twin has
  no such codes, so thousands of random programs passed while `NOT IN` let those rows through. I found it by reading `planes`.
- **That classes could lay out their totals freely.** A total of very many cells costs a sort of them all, however few rows it has.
  So circuits now pad their counts to a few sizes.
- **That random programs reach every method.** Of 18 planted mistakes, three survived. Each now has a test of its own.

## Open

- A key with one part for the patient and one for the row, such as district by month, is counted row by row.
- A sum decodes a stored column first. Summing the value numbers and subtracting the count would save about half of an ungrouped sum.
