# A load that one patient stops

## The problem

A tester of privacy compared datasets that differ in one patient, and an analyst told them apart by free quotes:

| The patient's rows | Then |
|---|---|
| have a code that the schema lacks | the night's load stops, and its day doesn't exist |
| pass `rows_per_day` once the year's 200 dropped rows are used | just the nights of their visits stop |
| are the only ones on a day after today | the load goes through only with them |

Stops that were added since can be caused by one patient too:

| The patient's rows | Then |
|---|---|
| have one unreadable end of a span | the load stops |
| lose five spans to the limits, counting each year, and that is more of the file than the bound | the load stops. One open span of five years is enough in a small file. |
| are five empty values or five crowded-out rows in a small file, or over 200 dropped rows and a fifth of it | the load stops |
| lack one stored row, or have a key twice | the load stops, and a new day in its range doesn't exist |

The privacy argument said that nobody else's kept rows differ between neighbours. That holds only among the same *committed* loads.

## What was tried

The stops stay, since each guards against rows that are lost or wrong for good. So I tried to hide them.

| Option | Why it is no fix |
|---|---|
| A stopped load still creates its days, empty | The day then counts 0 in place of 3,000. The cheapest paid count shows that, and it is now a wrong answer too. |
| Create each day by the clock, and refuse jobs until it is loaded | The refusal shows the same bit. |
| Show days only after a delay, in which a steward can mend the file | It hides the stops that somebody mends in time, and none of an unattended feed. Every answer is then late by that delay. |
| Keep out only the offending patient, and go on | That is `--allow-bad-values`. A new code then becomes NULL in every row that has it, with exit 0. |
| Cap each patient's part of the losses, and add noise to the bound | One patient may lose any number of rows, so the bound that answers quote would be false. |
| Let days after today be empty | A mistyped `--to` would create days that can't be taken back, and unlock the budget of earlier ones. |
| Ask for a flag for every day after today, whatever its rows | That ends the third case alone. It refuses every sound file of such days, and a script that always gives the flag has no guard. |

So the third case can be ended, and staying with it is a choice: a sound file of future days needs no flag, and a mistyped `--to` still stops. The argument below is about the other cases.

## A stop that one patient's rows decide can't be hidden

Take a file of *N* other patients' rows that loads, and the same file with one more patient, which stops. Afterwards a count of that day is either refused in the second case, which is free to see, or it is answered.
If it is answered, it is about *N* in the first case. In the second it can't be, or the rows would be in. A count whose noise is far below *N* costs a ρ of about 1/*N*², and tells the two apart. So the loss of privacy has no bound in ρ.

A stop could be random in place of exact. If it hides a patient at ε, one patient multiplies its chance by at most e^ε. A guard that stops a sound file once in 1,000 nights then stops a file with one bad row at most 3 times in 1,000, at ε = 1.
So a guard either ignores what one patient's rows show, or leaks it.

## A noisy threshold

That leaves a guard which ignores one patient and notices many. It would count the patients who have an offending row, add Laplace noise of scale 1/ε, and stop above a threshold. That is private. These figures are calculated, and I did not build it:

| ε of one try | ρ | Threshold that stops 1 sound file in 1,000 | Offending patients for a stop in 999 of 1,000 |
|---|---|---|---|
| 1 | 0.5 | 6 | 13 |
| 0.1 | 0.005 | 62 | 125 |

It would catch a broken export, which is what most stops are for. I did not choose it:

- Below the threshold the rows load, so a rare new code becomes NULL and a span with a mistyped end covers for ever. A report can say so, but an unattended feed exits with 0.
- Some sound files stop, with nothing to mend.
- Each try must be paid from the budget of its days, which may not exist yet, and of the earlier days whose losses it counts.
- It can't keep the bound on losses true, since a few patients may lose any number of rows.

A steward who prefers privacy to the stops on values has `--allow-bad-values`, which turns them off for every file alike.

## What is promised now

[The guarantee](../docs/privacy.md#the-protected-unit) is between datasets whose loads had the same outcomes, and it is a [known issue](../README.md#leaks-about-patients). What leaks is one bit for each stop, to somebody who knows that no other row
could have caused it. A day after today shows that somebody has a row on it.

## A day after today, from public facts alone

Take two commands with the same flags and range, on the same day and catalog. One file has rows on all of its future days. The other has none there, since `--to` is mistyped. Only their rows differ, so a guard that reads no row treats them alike.

If it passes both, a slip creates empty days for good, whose budget analysts spend on counts of 0. Allowing only the next 31 days is no help, since the end of this month is the likeliest slip. If it stops both, it refuses a sound file that every release has loaded. So the guard goes on reading rows, unless [the schema says how far ahead its files reach](holding-one-patient.md#a-day-after-today).
