# Asking what rows mean, in place of guessing

## The problem

A row with no key is known only by its patient, its day and its values. Release 0.5.0 guessed in three places whether such a row was new, and
each guess had a script that beat it.

| The guess | What beat it |
|---|---|
| A month came in advance only if no load's `--to` had reached it. | One late member was appended first. April's 100 members then counted 200. |
| An update moved a row only if the file still had the old column, and that gave another day. | The file lacked the old column. One visit counted twice. |
| On a crowded day, any rival corrects a stored row that none is like. | Of 65 stored rows, all sent again, about 34 stayed. |

Each pair of files, the sound one and the one that doubles, has the same bytes. So only the sender can say which it is.

## The rules

**An appended span or month that shares a day with a stored one of its patient stops the load,** unless the file repeats the stored one. For events the
load does not ask. There `--append` is the sender's statement that the rows are late ones, and a second result on one day is ordinary. Months are
appended only because a replacement takes whole years, and a span's end changes by nature.

**After an update of how days, patients or keys are read, the table takes no new row until the old ones are replaced, or the steward vouches.**
The schema records which (`Schema.Moves`). The reload is one load for each source, since a row that moves across the border of two would count twice between them.

| Where the answer could be given | Why not |
|---|---|
| A flag on every load | It would stay in 200 scripts for good, and hide the next change. |
| A flag on a feed's first load after the update | Each sender must act, and any load that is let through, such as a restore, would pass for the answer. |
| Refuse the update until the steward has answered | It breaks scripts that update an empty table, and asks the same question. |
| **A flag on the update, which may be repeated later** | Chosen. One person answers once, and no feed changes. |

The word is about the update that it comes with. At first it stood for all before it, so a vouched rename hid an earlier change that had moved rows, and 30 visits
counted 60. Only an update that changes no reading vouches for all, since two unanswered renames need a way out. A table of patients is known by its patient, and has the same rule.

That deleted the buckets' two counts of keys that might be old.

Updates by earlier releases recorded no answer. To treat them as unanswered would stop, at the upgrade, every feed whose header was ever renamed. To check only a load's
own days let a row count twice where 0.5.0 had stopped it. So the loader still reads each row in the old way too, and the nodes also check the days that this gives.
That also serves a feed with days before and after it took a name, which are loaded again in turn: without it, the first of those loads doubled a row in 16 of 180 random histories.
Days of releases before 0.4.0 count as read in another way if the zone's law changed in the year before, and the load comes within a day of them.

**A replacement stops if a stored row is like none of the file's, and the limit drops a row that may be its correction.** My first plan was to stop at any
correction of a crowded day. A feed that sends its last week again would then stop on most nights, since some patient is always over the limit. So rows that differ in one
or two values still pair off. Beyond 64 rows, those that differ in one are paired by hashes, in linear time. Two rivals that are equally like a stored row can't be told apart, and the lots choose.

## Keys of several columns

Claims are known by a number and a line, and a member's month by the member and the month. The hash is of what the file says, and not of the stored codes.
Otherwise two lines above `max`, or two codes that become `other`, would be one key, and declaring a code would change its rows' keys.
It is of one spelling, so that `9201.0` is the same key before and after `9201` is declared. A key with neither
an `id` nor the patient is refused, since two patients would share it.

A key can't be changed, and a wrong one stops sound files. So a draft declares one only if the header names it and no sampled row goes against it. It leaves the patient and the day as a
comment: a second visit on one day would stop that night's load, which shows analysts something about one patient. It leaves a span's patient and start as a comment too, since
a corrected start would be a new row, where the rule on overlaps would have asked. An ID that several patients have is no part of a declared key, unless it is a number and some patient has
rows on several days: in one day's file, `lab_id` differed between each patient's rows, and the draft's key would have refused anybody's second test. One repeated ID changes a draft, so like its limits the key is for the steward to check.

## Undeclared codes

A draft could have given each category `other`. But that takes any number of rows, so a file with `Male` and `Female` would have loaded under `[F, M, X]` with every row
in one group. `undeclared` is `other` for few rows: a load stops if over 1 in 100 rows go there, of at least five patients. One patient alone therefore stops nothing, however many rows they have.
The fifth patient still can. [No guard avoids that](stops-that-leak.md#a-stop-that-one-patients-rows-decide-cant-be-hidden).

I did not make it the default of every category, since each `GROUP BY` would gain a group that its schema doesn't list. The stops at the bound on losses and at an empty future day stay,
for the reasons in that entry.

## Titles and cut files

A line above the header with an ID and a day of the load could be a row, whatever else it has. The load now asks, and `--header-line` answers without turning off the checks of values.
That costs a flag in feeds whose control record has a date and a count about as long as an ID. `--rows` is optional, since most exports come with no count.
