# Who chooses the years of a load of spans

## The problem

A span is stored once for each of its years. So a load of spans covers more days than its command names, and a new year needs a copy of each open span.
In 0.6.0 the command did both jobs. It widened the range to all days that any source had loaded, and on a year's first night it turned an append or a correction into a replacement. Testers showed six faults that came of this:

| It showed as | Because |
|---|---|
| `--append` removed last year's spans. | The replacement took each new span for a correction of a stored one. |
| A whole table could not open the year, if one end was corrected or moved before the first year. | A replacement has stricter guards than the `--correct` that was asked for. |
| A source that was a month behind passed for current. | The widened days were recorded as its own. |
| After a dismissed first night, a token's feed never loaded again. | The command chose the kind from the days that a token is shown, which count dismissed loads. |
| One source's dismissed load held all of another's. | The command widened its range by those same days. |

## A load keeps its kind

An append or a correction may now open a year. It removes only what it always does. The node sees from the real days that a year is new to the source, and gives the load the rule `OpensYear`.
The trial then counts the source's stored spans that the file neither repeats nor corrects, and the load stops if there is one.

| Option | Why not |
|---|---|
| Keep the replacement, and forbid it to change a span | It mends only the first fault. |
| Copy the open spans into the new year in the buckets | A span that starts in the new year, and was sent in December, was skipped then. Only the whole table has it. |
| Demand only the spans that are still open | The same: a table whose spans all end in December would pass with no rows. |

**Cost.** A whole table with a changed end no longer loads with `--append` on that night, as it loads on no other. The stop says how to load that table alone. Until every node has 0.7.0, only a replacement opens a year.

## The node chooses the days

The command still uploads every year that it is shown, and its commit names the days that were asked for. The node covers those, all of the source's own days, and for a replacement or a source's first load the table's earlier years.
It leaves the other uploaded days out. A correction's keys count from those too, so a span that moves to such a year still goes from its old ones.

A late source thus no longer loads a year that it has not reached. Jobs that start in that year are refused until it has, as for any source at New Year.

**A token must still not learn whether a load was held or dismissed.** [That rule](what-a-token-is-told.md#the-argument) has two parts here.

1. Each check that a token hears of goes by the ticket's days and the twin list of loads, as before. The chosen days go only into the trial, whose stops are held.
2. The twin records the days that the node would have chosen from the twin, whether the load is committed or held. Until a load is held the twin is the dataset, and the two choices are equal. So the twin still follows from the requests alone.

The test of two clusters with different rows now names days at random.

| Option | Why not |
|---|---|
| Take a dismissed load out of the twin | The token's next ticket would show the dismissal, and so that its made-up file had met a patient. |
| Widen only by the source's own days | Its own dismissed load would still create a year, which can't be taken back. |

**Format.** A load's entry has two more ranges: the ticket's days, which name its proposal and its parcels, and the twin's. Both need release 7.

A token's load of one file uploads further years too, if its days are refused, since it can't know which are real. Its `--allow-fewer` still covers only the days that it named: the load is held if it would remove spans, and the source has other days.

## The model

`TestHospitalsNightsAcrossANewYear` takes two hospitals through nine nights on three real nodes. One has a token, and a steward loads the other. Each night a hospital is late, or appends, corrects or sends its whole tables.
It may first send a folder with a mistyped year, or without its stored spans, which is stopped or dismissed. Some folders rightly lack a span and are accepted, and two patients are merged. Exact counts, the loaded days and each source's newest day must then be the model's.

## One feed owns all copies of a span

A source's span that equals one with no source is a repeat, and is not stored again. That was decided year by year, so in a year that the unnamed feed lacked, the source got a copy of its own.
Removing the unnamed copies then left later copies with no first one, which only ranges that start in their year could see.

A span that is a repeat in one year is now a repeat in the later ones. And `--only-unnamed` stops before it removes spans from a year in which a source has repeated some, and says how to hand them over. Once the unnamed feed has all of the load's years, no copy can be left behind, and `--allow-fewer` is enough.
Letting the source take such a span over would spare that step. But a token could then remove a row that has no source, by sending it once and then leaving it out.
