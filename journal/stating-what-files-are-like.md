# Stating what files are like

## The problem

Up to 0.6.0 a load judged each file alone. A file that is cut inside its last field, or that has two of Berlin's midnights, has the same bytes as some sound file. So both loaded, with a wrong patient or day.
Stopping all files with no last line end, or with a time on the hour, would refuse the ordinary exports of some programs.

## The options

| Option | Why not |
|---|---|
| Lower the thresholds of the guesses | Each step refuses more sound files, and a file of one row still passes. |
| Learn from a feed's earlier loads | The catalog would keep facts from each sender's files. One odd first file would set the rule, and nobody could see or change it. |
| Stop in every new dataset, unless its schema says otherwise | It refuses a first load from each such program, also where the steward wrote the schema by hand. |
| **The draft states what its file shows** | Kept |

A draft reads a large file from the same exporter. It writes `end_with_newline: true` if that is plain CSV with a last line end. It writes `midnight: ask` unless five patients have real times with an offset:
either off the hour, or five at each of three hours. One patient therefore can't change the public schema.

With the first, a test cuts a file at every byte, and only the cuts at a row's end load. With the second, a single midnight stops the load if the file has no other time, and the message says what to put in the schema.

**Cost.** A sender whose exporter writes no last line end is stopped, if the draft came from one that does. The message names the setting. Both need release 7, in the nodes and in the loader.

## What no setting can mend

| Fault | Why |
|---|---|
| A cut at a row's end | The bytes are those of a night with fewer rows. Only a count or a checksum from the sender shows it, as `--rows` and compression do. |
| A midnight among real times | It is also an appointment on the hour. |
| A schema with no such setting | It is read as before. |
| An event with no key that comes again with another day | The two loads are those of a patient with two visits. A draft declares a key where the rows show one. |
| Two senders with no source who share an ID | The loads are those of one sender. Telling senders apart by their user would stop a colleague who loads a night, and miss two scripts with one token. |

## Two more that stay open

**A token is not told of a held or dismissed load.** Take two clusters that differ in one patient's stored rows, and a file that is held in only one. Any sign to the sender, at once or after the dismissal, tells it about that patient.
So "every loss is told to its sender" gives way to "a sender learns nothing of other rows", and the steward is told instead. The second attempt [here](what-a-token-is-told.md#what-failed-before) judged a token's load by its own rows, and lost rows.

**Spans that overlap against `overlap: false`.** A load now counts those that overlap stored spans of any source, so the steward hears of all of them. A stop would [show analysts one patient's rows](stops-that-leak.md).
Dropping the later span would make every sum over spans wrong, where today only a join differs from PostgreSQL's. `TestALoadReportsSpansThatOverlapStoredOnes` shows the count.
