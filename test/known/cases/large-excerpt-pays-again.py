# known: slow
"""The same large answer under another column name pays again.

Promise: an excerpt, such as the same rows with other names or in another order, is free. The only exceptions
are cohorts, ROLLUP, windows and answers from before 0.4.0 (T10; docs/analyst.md, "Free answers").

Trigger: plain use. The answer has a row for each of 70,000 codes. The control has 700.

Cause: pipeline.excerpt (excerpt.go) keeps the excerpt in the job's record, through holding
(shared_answer.go), which gives up above 256 kB. The job then pays.
"""

from budget_steps import create, day, load
from lab import CONTROL, Cluster, verdict, write

codes = [f"{chr(65 + n % 26)}{n // 26:04}" for n in range(700 if CONTROL else 70000)]
cluster = Cluster()
write("codes.txt", "\n".join(sorted(codes)) + "\n")
create(cluster, columns={"diagnosis": {"type": "category", "values_file": "codes.txt"}})
load(
    cluster,
    "patient_id,visit_date,diagnosis",
    [(n + 1, day(n % 7), codes[n]) for n in range(700)],
    day(0),
    day(6),
)
ann = cluster.user("ann")

paid = []
for name in ["count", "visits"]:
    sql = f"SELECT diagnosis, COUNT(*) AS {name} FROM visits GROUP BY diagnosis"
    code, reply = cluster.decided_job(ann, name, sql, day(0), day(6), error=50, reuse=True)
    assert code == 200, reply
    paid.append(reply["charged"])
verdict(
    not paid[1],
    f"the answer of {len(codes)} rows paid rho {paid[0]}, and with one column renamed it paid {paid[1]}",
)
