# The limit on a patient's rows favoured rare values

**Found by** a trial of loading. 20,000 patients had five tests each on one day, 10% of them positive. With `rows_per_day: 1` the answer
was 20.6%, and with 2 it was 12%.

**Cause.** Rows were ranked by a hash of the patient, the day and the codes. Equal rows shared a rank, so the draw was among distinct
values: one positive beside four negatives won half of the time.

**Fix.** Each row draws its own lot: the hash also takes the row's number among its equals (`lot` in `internal/ingest/limit.go`). The first
of them keeps the old rank, so a file without equal rows keeps the very rows that 0.2.0 kept. Appends had the same fault in three more
forms:

- The node draws again among late rows that have won the command's draw. With the same lots, a rare row that had won once was likely to win
  again: 12.8% for 10%. The second draw now also hashes the number of the patient's stored rows, which makes it independent.
- With `--repeats skip`, the command drew first and the node then took out the rows that equal stored ones, which are mostly the common
  value. For days that are loaded, the command now leaves the whole draw to the node.
- Without `--repeats`, such a row was taken out unasked whenever another late row could fill its place. It now counts as in doubt, so the load asks.

## Why the guarantee still holds

1. The guarantee needs two things of this step: at most *m* rows of a patient's day are kept, and adding or removing one patient changes
   no other patient's kept rows. It does not need the lots to be secret or even random.
2. `choose` handles each patient apart. Its inputs are that patient's keyed hash, the day, their offered rows and their stored rows. Rows
   are sorted by content first, and equal rows are interchangeable, so neither the file's order nor another patient has a say.
3. It keeps all stored rows, of which there are at most *m*, and at most *m* less that many others. `column.Build` checks the limit again
   on the node, also where the command sent more rows for the merge.
4. `days_per_year` looks only at whether a patient has a row on a day, which no lot changes.
5. Whether a load stops can depend on all rows. A stop publishes nothing, and only the steward sees it, as with every other stop.

**A second load swaps nothing.** The same file gives the same lots. In an append the stored rows always stay, and after one append either
the patient's room is full or every offered row is stored, so a second adds nothing. An earlier design rejected numbered lots because late
rows could then displace stored ones, which they no longer can.

**Test.** `TestTheLimitKeepsTheShareOfRareValues`, seeded, for limits of 1 to 3, in one load, with further visits and with an overlapping
export. With the old rank it reads 20.7%. `TestTheKeptRowsDependOnNeitherOrderNorOtherPatients` checks step 2.

**Cost.** An append with `--repeats skip` sends the rows beyond the limit too, and the node drops them. Days that were loaded before keep
their bias until they are loaded again.
