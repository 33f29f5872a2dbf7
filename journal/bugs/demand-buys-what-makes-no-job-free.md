# Demand bought shared tables that made no job free

**Found by** a tester of free answers, with three scripts.

**How it showed.** The daily choice spent part of every day's cap on a shared table for jobs that a declared one answered already, that were too large to be answered from it, or that a rule now denied.

**Cause.** The choice had its own idea of a free job. It credited a candidate with all that the declared tables did, and knew neither the stock's bound on cells nor the rules of access.

**Fix.** The bound is now part of `Question.Blend`, which jobs, the choice and the simulator all call. A job is demand only if its analyst may send it now, and the declared tables alone would not answer it on the days that their orders cover.
The choice still reads only requests and settings.

An answer over 256 kB pays too, but its size depends on its values. In a sample, a noisy number took 6 to 20 bytes when compressed. The first fix assumed 20, and a second tester showed that a quarter's daily counts at 160 facilities then paid for good.
The second left out only a job with over 65,536 such numbers and no `HAVING`, so a shorter answer could be demand, and yet too long. Since 0.6.0 [an answer of any size is free](../large-free-answers.md), and that bound is gone.

That tester also found that the first fix trusted declared tables which an erasure had ended. The choice now leaves those out, day by day.

**Limits.** An order that was chosen before a rule lasts until the next daily choice. The choice goes by orders, so it does not see what a dropped order has bought.

**Cost.** See [the blend](one-more-shared-table-makes-a-job-pay.md), with which it was measured.

**Tests.** `TestJobsThatDeclaredSharedTablesAnswerAreNoDemand`, `TestJobsThatAreTooLargeForSharedTablesAreNoDemand` and `TestJobsThatTheirAnalystsMayNoLongerSendAreNoDemand`.
`TestLongAnswersAreDemand` and `TestADeclaredSharedTableThatAnErasureEndedAnswersNoDemand` cover the repairs.
The script about the bound still ends with a paid job. Ten of its jobs fit a smaller table, by `left(facility,2)`, which is rightly bought, and its last job does not. A copy whose last job fits is free, and in a copy where none fits nothing is bought.
