# Holding one patient's rows, and not the whole load

## The problem

One patient's rows [can stop a load](stops-that-leak.md), and analysts see which days and sources are loaded. A source's token can [provoke that at will](one-patient-in-0.6.0.md) with a made-up file.
The earlier proof covers only guards that stop the whole file. This page is about a design that it leaves out.

## The design

1. **A guard judges one patient.** If a load would remove a patient's stored row, or may repeat or correct one, all of that patient's rows stay as they were. Everybody else's are committed, and the days are created.
2. **The steward gets the rest.** The held rows raise an alert, and fail a steward's command. Once accepted, they join the source's next load, so that no load exists only because of them.
3. **A broken export still stops.** The node counts the patients who are held or lose a row to the limits, and adds Laplace noise of scale 1/ε. Above a threshold it holds the whole load. This takes the place of the exact bound on losses.
4. **Each try pays** ρ = ε²/2 on its days.

## The argument for it

Take neighbours that differ in the patient P, and the same commands. By 1, another patient's stored rows follow from their own rows and from which loads went through. By 3 and 4, that list is a sequence of paid answers to counts that P moves by at most 1.
So given the list, the stored rows differ only in P's, which is all that the prices assume. By 2, nothing that an analyst or an auditor sees depends on whether anybody was held.

## Where it breaks

**A. The last step forbids any note, so a count is wrong and says nothing.** A threshold that stops one sound file in 1,000 is 6.2/ε patients, and it takes twice as many for a sure stop. With 1% of a day's cap, and only one try of each day:

| Cap | A day's ρ | ε | Threshold, in patients | A sure stop | An analyst's 95% interval for that day's count, with another 1% |
|---|---|---|---|---|---|
| (10, 10⁻⁷), 24 days a year | 0.056 | 0.034 | 185 | 370 | ± 58 |
| (10, 10⁻⁷), 104 days a year | 0.013 | 0.016 | 385 | 770 | ± 121 |

The brief's exchange has 55,000 visits a night, so each of 200 sources has about 270. A source's whole night can thus be held patient by patient, while analysts see it as loaded and spend its budget. Today their answer names the missing source.
A fault that recurs is worse, since its error adds up over the nights and a job's noise does not.

No better guard exists. Let a file load with probability *p*, and add *k* patients who are held or dropped, with any number of rows each. Under ε for each patient it still loads with a probability of at least 1 − e^(*k*ε)(1 − *p*).
So at ε = 0.034 a guard that passes 999 of 1,000 sound files passes 97% of those that lose 100 dialysis patients' year. A note on the answer would be a guard too.

**B. A key joins two patients.** A load stops if one of its keys is on another patient's stored row. Holding just the new row lets P decide what others store: a token sends 1,000 made-up patients with a guessed key, one in each file, and a cheap count is 0 or 1,000.
That breaks the argument's second sentence. Storing both rows breaks the planner's assumption that a key is one patient's.

**C. Accepted rows are on old days.** To join the next load they must widen its range, which is public, and end the reuse of those days' answers. So the acceptance shows the days on which somebody was held.

I did not build this design. A holds for any code that meets its last step, and a second reader found no way round it.

B and C need one stop or one bit to stay. A is the choice itself: **either an answer is right or says what it lacks, or nobody can tell that one patient was held.** The brief puts a wrong answer first, so the stops stay.

## A token's questions by themselves

Can a token's verdict follow from its own source's files and public facts alone? These guards read more:

| The guard | What it reads of others | Without it |
|---|---|---|
| A repeat, a correction or a key beside rows with no source | Whether the patient has such a row | A visit counts twice. Holding every load of such days reads no row, but holds each night of a renamed feed's spans for good. |
| Removed, changed or blanked rows, keys within the source, and a year's whole table | Whether the source's earlier row found room, or its patient is erased | A cut export deletes rows. Judging by what was sent needs [a bucket of the source's own](what-a-token-is-told.md#a-third-attempt-a-bucket-of-the-sources-own), which lost rows. |
| A row that moves to a full day | Who has filled it | A stored row is lost, with no flag. |
| The bound on losses, and a file's own | Whether others have used the patient's places or days | Answers quote a false bound. Telling the steward afterwards mends no answer that was given. |
| Keys under a merged ID | Whether the patient was merged | A visit counts twice. |

Each prevents a wrong answer or a lost row. And any one of the first four asks about any patient and day: 200 made-up rows that are surely dropped turn the bound into a test of the next row. So ending some of them narrows nothing.

**What can be bounded is how often a token asks.** Once a source has five open holds that guards gave, its token's further loads are held whatever their rows, until a steward has settled enough of them.

1. Between two acts of a steward, the verdicts on a source's loads are then commits, with at most five holds among them, and after the fifth only holds. So *n* files show at most 5 log₂(*n* + 1) bits, where they showed *n*.
2. Holds that only follow another, in a folder or on the same days, are not counted. Their verdict follows from earlier ones, so they show nothing new. A load that a guard stops as well does count.
3. Loads that run at once can't pass the count together, since each hold overtakes every trial that began before it.
4. The token itself hears nothing new. The rule is one more guard, after the same trial, and only turns a commit into a hold.
5. No row is lost. Such a load is kept as any held one is, and needs no flag to be accepted.

That is no privacy guarantee. Five hits can be five secrets, and a question whose answer was guessed rightly costs nothing. But a patient's calendar can no longer be read overnight, nor a list of people checked.
A steward who accepts or dismisses unexplained loads, and leaves the token alone, lets it go on.

Barring at the first hold would be narrower. One bad night would then stop a feed, though its next file usually replaces that night.

## A day after today

A load may create a future day only if the file has a row on it, which guards against a mistyped `--to`. That makes the day's existence a fact about its patients.
[A guard that reads no row](stops-that-leak.md#a-day-after-today-from-public-facts-alone) treats a slip and a sound file alike, unless something public tells them apart. The schema can.

**The rule.** A table's `files` may state `days_ahead: N`. A load may then create days up to *N* after today, with rows or without, and no later one. The node decides that as the days are uploaded, and no load commits without each of its days.

**The argument.** The verdict follows from the command's range, the schema, the clock and the list of loaded days. A token's goes by [the twin of that list](what-a-token-is-told.md#the-argument). None of these is a row, so neighbours get the same verdict.
A slip within *N* days creates empty days, as one before today always has. A draft writes `days_ahead: 0`, under which every slip into the future stops, as before.

| Option | Why not |
|---|---|
| A flag for every future day, in every dataset | Replays and synthetic data run ahead of the calendar, and every such command would be refused. |
| Let the next 31 days be empty, in every dataset | The likeliest slip would unlock budget early, and answer 0 for days that have not happened. |
| A draft that states how far its own rows reach | A steward who never read that line would have lost the guard. So if five patients have a row after today, the draft states nothing. |

A schema that states nothing is read as before, and keeps the leak.
