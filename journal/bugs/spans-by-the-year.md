# Spans were lost, or lasted too long

**Found by** testers of the defaults, of the store and of an exchange's daily use.

| How it showed | Cause | Fix |
|---|---|---|
| Retiring January destroyed the member-months of the whole year. | All are stored on 1 January. | A year that has spans is retired whole, or the command is refused. |
| After a retirement, a file of changes opened a new year, which then had 5 of 105 members. | A source with no unretired year passed for a new one. | The check asks whether the source ever gave rows. It runs again in the queue of commits. |
| A correction that stored nothing used up a member's day. | A void row passed the limit on days. | It is left out before that. |
| A span whose end was unreadable stayed open for ever. | NULL means open, and a few unreadable values are allowed. | One such end stops the load. |
| An update that added a table moved the spans to another time zone. | They took the zone of the file's first table with a day. | An update keeps each table's zone. |
| `end_date - start_date < 36500` counted the spans that end on 9999-12-31. | Only tests of the end alone were checked. | Tests of several dates are refused too, if they tell `max` from a far date. |
| The manual's analysis of continuous enrolment counted overlapping days twice. | It adds up lengths. | It says so, and points to counting months. |

**Cost.** A dataset with spans can't retire its events month by month. A sum or a mean of lengths still sees `max`.

**Tests.** `TestAYearOfSpansIsRetiredWhole`, `TestChangesOpenNoYearOfSpansAfterARetirement`, `TestAVoidSpanUsesNoDay`, `TestOneUnreadableEndStopsALoad`, `TestAnUpdateMovesNoTableToAnotherZone` and `TestQuestionsAboutSpansInAnalystsSpellings`.
