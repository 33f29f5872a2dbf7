# Loading: code on the steward's machine, publish in one step

**Problem.** 60 million rows of CSV are 4.8 GB, in any order. They must become 1,100 replicated blocks in under a minute and in
bounded memory, all or nothing, while nodes may die. Figures below are from a 32-core AMD EPYC virtual machine that other work
kept at a load average of 20 to 190, so read them as ratios.

## Where to parse

Streaming the file to a node would have kept the client thin. I rejected it without building it: the node would see names and
notes in unused columns, would hold the sorted rows as state that dies with it, and would parse on the cores that answer jobs.
Coding at the client sends 23 bytes a row where the file has 79, and keeps the report of bad values off the cluster, which
makes "only the steward sees it" true by construction. The price is that stewards hold the hash key, and that there is no
loading with plain `curl`. The node trusts nothing that matters to privacy: `column.Build` checks every code and the limit per patient.

## No state on the node

A load is named by a ticket (nonce, days, append, base version) that the client carries. My first plan had each upload return a
signed receipt, and the commit demand receipts that cover the range. That needs a cluster secret, and proves only that a block
once existed. Now the blocks' load ID is a hash of the whole ticket, so an altered ticket is simply another, empty load, and the
commit asks the block store whether every day has enough synced copies now.

An append merges with the blocks of its base version, and the catalog refuses the commit if the days have moved on. The client
then uploads again from its temporary file, without parsing again. A lock would have needed a lease and a clock.

Checked on three real processes: `kill -9` of one during the upload of 20 million rows cost nothing visible (4.2 s, exact
count), and Ctrl-C during the upload left the old count.

## Which rows to keep

| Rule for the m rows of a patient-day | Why not |
|---|---|
| The first in the file | Depends on order, so on how chunks fall to cores; a sorted file biases every answer. |
| The smallest by value | Order-free, but biases sums downwards. |
| At random | Unbiased, but a retry on another node stores other bytes, and a second load changes answers. |
| Smallest hash of (row, its occurrence number) | Exactly uniform among duplicates, but a stored row's number changes once its twin is dropped, so merging twice isn't merging once. |
| **Smallest hash of (patient, day, codes)** | Chosen at first. Duplicates share a rank, which [doubled a rare value's share](bugs/row-limit-favours-rare-values.md), so the rule above has replaced it. |

At first appending was the same as loading the union at once, so a late row could displace a stored one. Now stored rows win, and
the rule only picks among the late ones. Then an append only ever adds rows, which is what lets its rows be measured by themselves.

Remembering a hash of each file would also make a second load add nothing, but not a re-export of the same rows in another
order, nor a file that overlaps yesterday's. Treating equal rows as one (the larger count on either side wins) handles both. It
can't tell a late visit from a stored one that is equal in every declared column. At first the manual only said so, which hid a
loss: with a few coarse columns, a patient's second visit of a day usually equals the first. A hash of the whole source row would
tell them apart, at 4 to 8 more bytes on a row's 16.6. Instead the node counts the rows in doubt for which the limit had room, and
a file that has both those and new rows is refused until the steward says which they are. With `rows_per_day: 1` there are none.

## A mistyped year

Ages count from the newest day, so `--to 2062-12-31` would put every real block past its horizon, for good. Refusing all future days
would break synthetic data and replays, which run ahead of the calendar on purpose. Taking the newest day from the rows would leak.
The command first refused only a last day over 300 days ahead, and a mistyped `--to` then made 273 empty days. Now the node refuses any new
day after today that has no rows. That needs no threshold, and only the steward sees the refusal.

## Sorting by day

One temporary file for each day fails on decades of data (20,820 days in the Synthea sample). Each core instead groups 4 MiB of
records by day and appends them to one unlinked file, and only offsets stay in memory.

I assumed that memory was then flat, and measured: 0.47 GB at 60 million rows, but 1.56 GB at 240 million. The spill was fine.
The uploads in flight were bounded by their coded size (192 MiB), and a day in flight takes about eight times that. With the
bound at 64 MiB the same run took 0.85 GB.

## What is left

Empty days aren't free: each is a synced file on each copy. The Synthea sample's 20,820 days took 8.3 s, of which the client
used 0.4 s of CPU. One file for a run of small days would fix it.
