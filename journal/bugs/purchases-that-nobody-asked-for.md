# Ration spent up to three quarters of a cap on shared tables that nobody needed

**Found by** a tester of waiting jobs and shared tables.

**How it showed.** Five counts of one old week had 730 days spend a third of their cap. Eighty refreshes of one count, of which one paid, had a week spend 75%.

**Cause.** An order had a first day and no last. Its cost was bounded for one day, by the sum over all requests, whether or not those would pay.

**Fix.** One function, `candidate.affordable`, gives each chosen table its ages and its highest cost.

- The ages are those that its requests read. An order lists the others as `unread`.
- Requests that share an answer, or are excerpts of one, pay once. A second tester found that this failed if the job that paid was no demand,
  as when it was its analyst's seventeenth newest: 80 free excerpts had a week spend 71%. So the ledger's record of what each job took now joins them too.
- The cost times all the days that pass through those ages in four weeks is at most four times what the requests pay in one.
- If the requests that reach furthest back don't pay for their days at that cost, they are left out. If none do, the cost falls.
- A project's jobs are no demand.

Bounding the sum over all tables was the other choice. It would let a popular table pay for one that few ask for, which is the same fault on a smaller scale.

**Tests.** `TestRequestsThatPayOnceCountOnce`, `TestExcerptsCountOnceThoughTheJobThatPaidIsNoDemand` and `TestPurchasesCostNoMoreThanFourWeeksOfTheirRequestsOnTheAgesThatThoseRead`.
The older tests of the choice had all analysts send one request, which now buys nothing. Each analyst now asks on another day, and the expected orders are unchanged.
In `TestJobsThatTheirAnalystsMayNoLongerSendAreNoDemand`, each now asks about another value. It still fails if the column is not hidden.

**Cost.** During a rolling upgrade, no table with unread ages is chosen. The share of jobs that is answered did not fall.
With seed 501 and 1,500 jobs a day for 28 days, `reporting` went from 61.0% to 61.5%, and `shifting` from 61.5% to 62.2%.

A backfill [still moved an order's ages with it](backfill-buys-at-every-step.md).
