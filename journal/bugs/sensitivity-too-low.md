# One row added 30 to a sum whose sensitivity was 1

**Found by** a trial of answers, on 0.2.0. One job at ρ = 0.02 told which of 2,000 cells held a patient, with 1,997 right, and the audit passed.

**Cause.** A sum of a `CASE` is bounded by its largest arm. The planner asked for a condition's true rows and for its other rows separately, and took
the two for disjoint. A comparison of linear forms is planned exactly unless a float sum of its terms reaches 2⁵⁹. "False" swapped the sides, which changed
the order of that sum, so at the edge one outcome was planned exactly and the other by the evaluator, which goes on in floats. They disagreed.

**Fix.** Inside a sum, later arms get the negation of the very filter that an arm got (`planner.not`), which looks at no expression. Also, a comparison is
planned exactly only if both of its outcomes can be, so the evaluator no longer depends on what is asked.

The other bounds were read for the same mistake. A table's bounds come from the table that is summed, a linear part's from the same whole factors and from
the filter that the scan runs, and the branches on one column's values from one list of pieces. Keys and buckets give a row its first match.
*n* and the bound of a distinct count come from the scan's keys. None of them compares two evaluations.

**Tests.** `TestSensitivitiesHoldAtTheEdgesOfTheArithmetic` tries patient-days on 2,000 seeded queries. Without the fix, 14 or more of them pass their bound, and with the negation alone none does.
4,629 generated charges of 0.2.0 gave the same bytes as there.

**Failed tries.** Two grammars with constants at every power of two caught nothing in 4,000 and 2,000 queries. The order of a float sum matters only at a tie, so the
grammar needed a term of exactly half a step. Negating in keys too listed a NULL group that no declared row can have, in 1 of 4,629 queries.

**Cost.** None measured. Charges of sampler 1 keep the old shape of their filters, since that decides which statistics are shared, and rest on the second change.
An unfinished charge that used the leak [is abandoned](unfinished-crafted-job-changes-bytes.md).
