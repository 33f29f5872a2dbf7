# An ID that patients share, or that is empty, counted once for each patient

**Found by** testers of 0.6.0's cohort queries.

**How it showed.** 600 patients saw 20 providers, and `COUNT(DISTINCT provider_id)` was 600. And 200 visits, beside 500 patients' rows with an empty
`visit_id`, were counted as 700 by `SELECT DISTINCT visit_id`.

**Cause.** A program sees one patient at a time, so the planner adds the patient to each join, window and `GROUP BY` on an `id`. That is right only if
each value belongs to one patient and none is NULL. No load checked either, and no schema could say otherwise.

**Options.**

| Option | Outcome |
|---|---|
| Refuse every join and count on an `id` alone | Not built. It refuses `JOIN ... USING (visit_occurrence_id)`, which is ordinary and right. |
| Trust only a table's key | Not built. The other side of such a join is no key, and nor are most visit numbers. |
| Store NULL for the second patient who has an ID | Not built. One patient's rows would change another's, which no sensitivity allows for. |
| A load marks the column, and queries go by the mark | Not built. Rows would decide a refusal that analysts see. |
| The schema says `shared: true`, and a load stops if many rows contradict a schema that doesn't | Chosen |

**Fix.** A shared ID has a role of its own, which links no rows, so it needs the patient beside it. A load stops if over 1% of its rows, of at least five
patients, have another patient's ID. That is the rule for any bad value, so it gives one patient no new power to stop a load. Two samples of at most 32,768 rows for each column
and goroutine keep that check small, and it allows for hashes that are equal by chance.

At first that also stopped a file whose visits are numbered for each patient, under the key that a draft gives it. A key that has the patient already says that the ID is shared,
so such a load goes on, and a query that rests on the ID alone is refused.

A tester of this fix then found that such a key could not be joined to the shared ID of another table, even beside the patient, since only equal roles went together.
Now an ID and a shared one may be compared or mixed. Their equality links no rows, and their mix is shared.

An `id` that is not `nullable` now stops a load at many empty values, as other columns do. The few that remain are in no group.

**Left.** A load sees only its own rows, and none of those that 0.6.0 stored. IDs are hashed and rows are divided by patient, so a check across loads would need an index of all IDs.
Instead, an answer that rests on an ID which is no table's key says so. Such answers of 0.6.0 are not reused.

**Cost.** A schema has one more setting, which needs release 7 on every node. A feed with shared or mostly empty IDs stops until its schema says so.

**Tests.** `internal/ingest/sharedids_test.go`, and the four about IDs in `internal/query/assumed_test.go`.
