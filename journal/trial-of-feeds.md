# A trial of loading on segments

## What was tried

A script played a steward and three sources on three real nodes. It sent random replacements, appends, corrections and deletions to two tables, under both kinds of limit.
It added codes during loads, killed about a fifth of the loads and ran them again, and killed or paused a node every ten seconds or so. After each load it read every row back, and compared them with its own model.

In 5,676 loads and 76 faults of nodes, no row was lost or invented, and no limit was passed. Once the rows had changed after a deletion that stopped. That fits a killed try which went through
before its retry stopped. The script had not allowed for that, and had not recorded whether the try was killed.
After the fixes below, 7,225 more loads under 47 faults all matched the model. Two of them were such killed tries, and no corrected row counted twice.

These held too:

- Deleting half of one patient's 300,000 keys removed exactly 150,000 rows. About 20 pairs of that many keys share a 31-bit code, but rows are found by 64 bits.
- A day that is loaded for one table is refused for another, also under `NOT EXISTS`.
- A load of another table, or an append, left a table's counters alone. A replacement folded them, with or without a source.
- A source's token was refused by every route that needs a token, apart from `/v1/me` and those of loading, and by the PostgreSQL port.
- Six feeds kept loading during a backfill of 30 million rows. None failed, but each waited 48 s for its trial, on a very busy machine.

## What broke

### A corrected row counted twice

A load removes only its own source's rows, on its own days. So the old row stayed if it had been loaded without a source, or if the correction moved it from a day outside the range.
A guard for the first case was in a branch that could not be reached.

| Option | Why not |
|---|---|
| A source's load takes over the unnamed rows of its patients | Those may be another hospital's. A source's token could then remove any migrated row. |
| Stop every source's replacement of a day that has unnamed rows | A new hospital with its own patients could not load its past. |
| **Stop where the rows show that the file may correct some that it can't remove** | Chosen |

Without a key, the sign is that the file shares a patient and a day with the unnamed rows, and lacks one of them. With a key, it is a stored row that has one of the file's keys and is neither removed nor repeated.
Both only stop a load. What a committed load stores is as before, so the [argument for privacy](applying-loads.md#why-it-is-safe) is unchanged.

To search all days for a key would make a load's time grow with the table. So a trial searches the nearest runs, up to a million rows of each bucket, and always 28 days to each side.

| A night of 200 sources, into 9 million rows with a key | Two nights, on a busy machine |
|---|---|
| No search | 7.5 and 8.0 s |
| Each trial decodes the segments | 39.5 and 30.7 s |
| 32 bits of each key are kept, sorted, until the next merge | 6.2 and 6.6 s |

A row that moves to another patient is not found. Many feeds number each patient's visits from 1, so an equal key under another patient shows nothing.

### A load that failed gave up a late disk

Lost files were given up before the trial, for any steward's load that was not an append. A load with `--source` can't restore a day, so it gave them up and then failed. A holder's refusal also
looked like an outage, so the command retried for 20 s and then said that its outcome was unknown. A dry run on lost days always failed.

A trial now runs on the state that giving up would leave. The files are given up only once that trial has passed every guard, and the load is then tried again. The catalog still knows how many rows each lost day had,
so one sender's file no longer replaces all senders' lost rows unasked.

### Smaller ones

- The key `20,001`, as a spreadsheet saves it, was another key than `20001`. An append stored every row again, and a deletion removed none.
- A stop told a source's token on which day another sender had the patient.
- A source's token could create days far ahead, which unlocks the budget of all earlier ones.
- The message for a node of release 0.3.0 waited for an error code that such a node doesn't send.

## What is left

The [one bit](loads-that-do-not-collide.md#what-a-sources-token-learns) that a source's token learns is enough to ask about a patient, and only the hits are limited to ten a day. Noise on the bound would not hide it,
since a file can name the same patient on thousands of days. The known issues list it.

A small append to very large days was slow, [and no longer is](speed-of-loads.md#late-rows-in-large-days). One row for each of 64 days, which had 450,000 rows of 256 columns each, took 9 to 14 s and 65 s of processor time. A count was answered 18 s later.
