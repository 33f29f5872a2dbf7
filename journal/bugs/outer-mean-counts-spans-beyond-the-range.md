# An outer mean counted years in which no span of the job can start

**Found by** a tester of the clients.

**How it showed.** The mean number of enrolments by their starting year, from 2024 to 2026, was 83.3 over 36 years. PostgreSQL says 1,000 over 3. Ends before the range counted likewise.

**Cause.** The search for ruled-out groups bounded a span's dates by the schema, and not by the job's days.

**Fix.** Under sampler 6, two further searches know the days. A group that needs a later start is left out, since the job filters such spans away.
A span that ends before it starts is stored, and can end before the range. So a group that needs such an end counts only if its rows stand clear of the noise, like one of a repeated key.
Narrowing the column's domain was the other option. It would also have changed the rows and the price of every plain `GROUP BY` of a start, which are right.

**Cost.** Those queries pay once more. One that groups by an end and has no `COUNT(*)` is refused until `WHERE` gives a least end.

**Left.** The search still does not know that a span's end follows its start. A load stores spans that break this rule, so such a group can't be ruled out, and could only be made to count if its rows stand clear of the noise. That was not tried.
`TestKnownAnswersThatDifferFromPostgreSQLs` counts two groups for one.

**Tests.** `TestAnOuterCountHasNoGroupOfSpansBeyondTheRange`, and `test/known/mended/outer-mean-counts-starts-after-the-range.py`. Both failed without the fix.
