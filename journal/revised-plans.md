# Mending answers whose bytes are promised

A charge of 0.2.0 that is still unfinished may have sent its answer already, so it must give the same bytes, even wrong ones. With other sensitivities it could not be finished at all.
But a new job must not reuse such an answer.

So each fix asks `planner.revise` at the place where it would change the plan or the answer. That returns false under sampler 1, and marks the plan, which changes its fingerprint.
Queries that no fix touches keep their fingerprint, and stay free after the upgrade. A query is marked by its form and not by its rows, so some pay again although their old answer was right.

Changing every fingerprint was simpler, and would have made every dashboard pay again. Keeping a copy of the old planner would have doubled the package.

4,629 generated charges of 0.2.0 gave the same bytes as there. The first version differed in 3, whose notes came in another order. Twelve charges with the revised forms, recorded by 0.2.0,
were added to `testdata/sampler-1.jsonl`.
