# One more shared table made a free job pay

**Found by** a tester of free answers, with two scripts.

**How it showed.** Beside a new table of 12,663 cells, a year's counts by sex were no longer free. And `count by age(1,18,65)`, beside `count by age`, widened a count of infants until it paid.

**Causes.** A blend read every purchase that fitted, and was given up if those had too many cells. Least squares weighed a purchase by its variance times all of its cells, which is right only if the tables divide each column alike.

**Fixes.** Past the bound, each day reads the table that does best alone in its part of the bound, and then the smallest others. Where tables are unlike, the weights solve the normal equations of each kind of group, which have at most 16 unknowns.
They are then the best of all weights, among which is 0 for the new table. The better of the old blend and a plain average was the other option, and was not built: it could still lose what two tables did together.

**Why it is private and right.** Weights and picks follow from the tables' shapes, the sizes of their noises and the request, and from no cell. Whatever the solver gives, one purchase takes the remainder, so that each component's weights add up to 1, and the count is unbiased.
The variance is worked out from the weights that are used. A retry reads its stored answer, so no bytes change.

**At the bound,** one table could still crowd out two that did better together, since picking the best set is a knapsack problem. Trying every set takes a blend for each, and days differ.
But the job only needs to do as well as before. So a blend past the bound is also tried without the newest table, then without the next, until all the rest fit, and the best is taken.
Those tries include all that were made before the table was bought. That costs two more blends for each table that is left out, only for a question of over four million cells.

**Left.** That order goes by the question's last day, so a table that was bought only for earlier days is not covered. By reading, two older bounds can do the like: past 64 kinds of group a count only averages the tables that fit,
and a purchase with under 4% of another's precision is left out, which loses something if over 25 go at once.

**Cost.** Over 42 simulated days of seed 501, with [the changes to demand](demand-buys-what-makes-no-job-free.md), the yield of `reporting` went from 60.75% to 60.65%, and that of `shifting` stayed at 59.98%.
With seeds 502 and 503, that of `reporting` was unchanged. The simulator took 30% to 40% more processor time in all four, on a busy machine. A job's time was not measured.

**Tests.** `TestOneMorePurchaseNeverWidensABlend` and `TestABlendDoesWithoutPurchasesThatAreTooLargeToRead`. Without the further tries, `TestOneMoreSharedTableNeverWidensABlendAtTheBound` saw a variance rise by two thirds.
