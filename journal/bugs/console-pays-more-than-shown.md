# Run paid more than the price on show

**Found by** a tester of the console. An update added six codes after a top three was priced, and Run paid 19% more.

**Cause.** Run checked only a price that said free. A job that pays by its error had no way to bound its cost.

**Fix.** Run asks for the price again, and sends nothing if the cost, days, errors or slice differ. That leaves the time between the quote and the last copy of the job, so the job also carries `max_cost`. The node that plans a job compares it with the cost that it is about to submit, which never changes afterwards. A retry of a stored job is found whatever the bound.

**Tests.** `TestChangesUnderAnOpenTab/sends-nothing-at-a-new-price` and `pays-nothing-if-the-price-rises-on-the-way`.

**Cost.** A quote for each Run. `max_cost` is a parameter and not a field, since a node of 0.4.0 would refuse the field. Such a node ignores it, so during an upgrade only the quote guards the price. The bound covers the cost on a day, and not the days that a lookup decides.
