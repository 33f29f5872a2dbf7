# Pricing questions about cohorts

## The problem

Of 60 questions from public query libraries, Ration answered 17 in one query. The rest join tables, test what else a patient had, or first make one row for each patient. The old planner knew two sensitivities: that of
a sum over stored rows, and that of a count of patients. A join can repeat a row any number of times, and one row can decide whether all of a patient's other rows count. A wrong bound here exposes patients for good.

## What to bound

| Option | For | Against |
|---|---|---|
| Cut every patient to a number of rows that the analyst gives, as most private SQL engines do | One rule | The default silently changes counts. It ignores that each day pays, and so wastes the limit on kept days. |
| A list of shapes: measures of rows, measures of patients, patients in several groups | Each has a short proof | Each new spelling needs a new shape. Patient-days, the first two visits and code sets fit none. |
| Rules on the SQL's own tree | Close to the text | The proof would not cover the rewriting between that tree and what runs. |
| **Rules on the program that runs, giving two numbers** | Chosen | The analysis must see through the program's arithmetic, as for a key that only renumbers a column. |

The two numbers are *r*, a patient's rows for each kept day, and *c*, their rows in one cell. Under Gaussian noise a day's price is in proportion to *r*·*c*. [The proof](../docs/privacy.md#cohorts) is four lines, and the shapes
of the second option are its special cases:

| Shape | *r*·*c* | On a slice |
|---|---|---|
| Rows, limited to *m* a day and *n* days | *m*·*mn* | *R*·*mn*, which is *R*/*m* times as much |
| Patients | 1 | *R* |
| Patients, with a row of their own for each group | *R* | *R* |
| Patients, in at most *G* groups | *G* | *R*·*G* |

Both numbers fit the Δ and *n* that receipts already hold, so neither verifier changes.

## Joins that repeat rows

`SELECT COUNT(*) FROM visits JOIN labs USING (patient_id)` counts pairs. Counting each visit once would be cheap, but is not what PostgreSQL gives. Refusing every such join would also refuse one on the same day or the
same visit, whose pairs are few. So a join is answered as written and at its true price, and a note names the cheaper spelling. Where duplicates cannot matter, as under `COUNT(DISTINCT patient_id)`, the join becomes `EXISTS` by itself.

## A cap for one patient-day

Such a dataset compares a patient with and without one day. That day can change all of the patient's derived rows, so the bound for a patient who is absent does not apply. Refusing was the simplest option. Pricing the day as if it
removed the patient and added another takes three lines, and is sound.
