# Loads that do not collide

## The problem

A load used to build each of its days whole: the stored rows and its own. Under `days_per_year` it also fetched every day on which its patients were
ever kept. So each commit spoiled every other load that was under way. Of 200 appends at once, 89 to 100 gave up, and 6 MB of rows caused 2.5 GB of writes.
The loader also applied the limits and counted what they dropped, so one that sent no counts passed the bound on losses.

On segments a load ships only its own rows, and the holders apply the limits in the catalog's order. That makes privacy independent of the loader.
What is left to decide is how the *guards* work. A guard stops a load that would lose data: one that removes other loads' rows, appends rows that may be stored
already, or loses more than the public bound. Each needs to know, before the commit, what the load will do after it.

## The rule

A *trial* has one holder of each bucket apply the load to a copy of its state, and report the counts.

**The catalog commits a load only if the load directly follows those that its trial ran on.** The commit names the catalog's version and the dataset's history at the trial. If another load, a new revision
of the schema, a node's removal or a vault has come since, the catalog says "overtaken", and the node tries the same parcels again. The client sees none of this, and uploads nothing twice.

1. A bucket's rows are a pure function of the loads before, and a trial's counts don't depend on the load's seed. So the counts in a load's entry are exactly what every holder then does.
2. Each guard is a function of those counts and of the catalog at the same point. So any set of loads ends as if they had run one after another, each with its guards. Two loads can't pass a bound together that they break together.
3. A later load never drops a stored row, so it can't raise an earlier load's losses.
4. Every proposal about one load has the same ID, and the catalog keeps the first outcome. "Overtaken" is the one outcome that it doesn't keep. A late copy of that proposal still can't succeed, since what overtook it stays in the log.
5. `--resume` first has the earlier try refused, unless it is published. The new load then names that try, and the catalog keeps those names for good. By rule 2, at most one load with the same name passes.

Trials that run at once would nearly all be wasted, and a long one would never win. So commits queue at one node. The queue is not needed for safety: a place runs out after three seconds of silence,
and a node that can't reach the queue goes ahead.

| Set aside | Why |
|---|---|
| A trial also counts the parcels that are uploaded and not committed | It fixes no order. If B's trial sees A and passes, and B commits first, A loses rows that its own trial never counted. An abandoned upload or a dry run would also stop sound loads. |
| Only loads of the same source overtake each other | Two hospitals that each number their patients from 1 would both pass, if they loaded at once. |
| Commit first, and undo a load that fails a guard | A job may have read it, so its patients' days would stay used. |
| Several loads in one trial | One that is stopped spoils the counts of those after it. It was not needed: see the figures. |

The cost is that a backfill's trial holds up the feeds' commits. Their rows would have waited for it anyway, since holders apply loads in order.

One refusal still depends on another load. A load that may remove rows is refused if those very rows, of the same source, table and day, were loaded after it began. Otherwise a commit that had waited in a frozen node
could undo a confirmed load. The command then starts again by itself. An append is refused only after a load that may have removed its rows.

## Figures

`bench/feeds` ran on three nodes of four threads each, beside other work. It loaded 60 million rows over ten years, and then nights of 200 sources at once. A table's night of 15,000 to 97,000 rows
took 3.9 to 5.4 s, and none of the 1,200 loads failed. In another run 30 sources appended 1,230 times with `--repeats keep`, while nodes were killed or paused eight times. Every source's count was exact on each node.

A backfill pays for the trial. At first, 60 million visits took 38.5 s where day blocks took 31.9 s on the same busy machine. The first job then waited 41 s, as a large trial kept nothing and each holder did its work again.

## What a loader can still misstate

The cluster gets no value that is out of bounds, so only the loader can count clamped values. A commit without those counts is refused, and so is a loader of an earlier release, which drops rows before it sends them.
A program that edits its rows before it sends them looks like a file that never had them. No node can tell.

## What a source's token learns

A source must not learn who is in the other sources' rows. It has the key of the patients' hashes, so it can name any patient.

The first design gave it a steward's report. That is an oracle: send one row for patient P on day D, and "1 dropped" says that P was seen elsewhere on that day. A dry run would make the question free. Even the number of its own
*stored* rows tells the same. So its token gets no count from the cluster, in any reply or message, and no trial. Its dry run reads only the file.

It must still be told whether its load went through. That one bit can depend on others' rows: a made-up file can lose exactly 200 rows by itself, and one more if P was seen elsewhere. No design removes the bit, unless a
source's losses to other sources stop nothing, and those are the losses that the bound is for. So the bit is made slow and visible:

- Either outcome is in the auditors' record, under the user's name, before the user hears it. A load that passes also leaves its made-up rows under that source.
- After ten stops within a day, the user's loads are refused without a trial.

**Checked** by a second reader, who tried to make a token's outcome depend on its own rows alone. No design has all three of these:

1. The limits on a patient count all sources together. Otherwise prices grow with the number of sources.
2. No answer has lost more than its stated bound.
3. A sender is told truly whether its rows are in.

Take a file that loses exactly what is allowed, and one row more if P's day is full. By 1 that row can't be kept, by 2 the file then can't go in, and by 3 its sender hears so. If P's day is free, a design that refuses the file too
must refuse every file that *could* pass the bound, which is any of over 200 rows.

| Tried | Why it is no fix |
|---|---|
| Judge the file alone | That gives up 2, also for a source's own losses: each night of a dialysis unit passes by itself. |
| Say "received" either way, and tell only the steward of a stop | That gives up 3, so a feed loses nights with exit 0. The days that exist, and the time of the reply, would still tell. |
| Keep each source's dropped rows, and judge it by its own alone | That would close the other guards, and keep 2 for its own losses. Rows lost to other sources would still pass unbounded. It is not built. |
| Noise on the bound | The guards on repeats and on keys tell exactly whether a row was stored. |

Those guards also let a source choose which answer is the stop: a row that was dropped has no key to clash with. So ten a day bounds its *wrong guesses*, and not the patients whom it confirms.

**A third reader** tried two more ways, and the argument held. If such a load goes in and the stated bound rises by itself, the bound tells every analyst the same bit. If it goes in and its days answer nothing until a steward has looked, so does their silence.
The proof rules out only hiding the bit wholly. Noise on the bound would blur it, but is no use while the guards on keys and repeats are exact.

**If a load may wait,** aim 3 can be put otherwise: a token hears whether its file is *accepted*, judged by its own rows alone, and a load that passes the bound only through other sources waits for a steward. That would end the leak to a token that
sees no days. It was not built. The guards on removed rows, repeats and keys would need each source's dropped rows to be stored, merged and erased too, and the catalog would need loads that are accepted but not applied.

A source also learns the schema, the loaded days, and the form of the dataset's IDs. The time of its commit follows the size of the loads ahead of it. It can't change the bound on losses, or add to the form of IDs.

## When a source's own file may remove rows

A load that names no source stops if it would remove any stored row, because [those may be another sender's](replacing-rows.md). A named source can remove only its own, and sending a day again is how most
feeds correct it. If each such load needed `--allow-fewer`, scripts would always give it. So it stopped only if it would leave a day with under half of the source's rows. That lost rows, and [another rule](rows-that-go.md) has replaced it.

## Expected sources

An answer must have the same bytes whenever it is computed, and a charge pins only the last load of its days. So each load points to the expectations that were in force, and the note follows from the pinned
load alone. A new expectation therefore shows in an answer only once one of its days is loaded again. Giving all days a new version instead would end the free reuse of every answer.
