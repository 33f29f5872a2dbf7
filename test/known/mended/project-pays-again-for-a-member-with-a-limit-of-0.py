"""A project's member whose personal limit is 0 never gets a free answer in that project. The same question,
asked three times, is charged to the reserve three times, and the quote calls it paid. The reserve then
runs out, and refuses the study's next query. `--default-limit 0` is the natural way to let only approved
studies spend. docs/steward.md says that "a limit of 0 also blocks free answers, except in a project",
and that "weights and limits don't apply to a project's jobs". docs/analyst.md says that a job is free if
the same question was already answered.

The control has a limit of 0.000001, which pays for no job either.
"""

from lab import CONTROL, Cluster, verdict
from steps import COUNT, DAY, visits

cluster = Cluster(nodes=1, replicas=1)
visits(cluster)
ann = cluster.user("ann")
cluster.cli("dataset", "policy", "visits", "--default-limit", "0.000001" if CONTROL else "0")
cluster.cli(
    *("project", "create", "flu", "--dataset", "visits", "--from", DAY, "--to", DAY, "--rho", "0.3"),
    *("--members", "ann", "--approval", "IRB 1", "--ends", "30d"),
)
replies = [
    cluster.decided_job(ann, f"same-{n}", COUNT, DAY, DAY, rho=0.1, project="flu", reuse=True)
    for n in range(3)
]
assert all(code == 200 for code, _ in replies), replies
charged = [reply["charged"] for _, reply in replies]
_, other = cluster.decided_job(ann, "other", "SELECT SUM(age) FROM visits", DAY, DAY, rho=0.1, project="flu")
outcome = other.get("reason", {}).get("code", other["state"])
verdict(
    charged == [0.1, 0, 0], f"one question was charged {charged}, and the project's next job is {outcome}"
)
