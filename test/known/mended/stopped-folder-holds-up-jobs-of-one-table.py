"""The command that loads a folder is killed between the commits of its two tables. A job that was waiting
for budget, and reads only a third table that is not in the folder, now never runs, even when all budget is
unlocked. The same request under a new ID is charged and answered at once, and takes the budget that the
older job waited for. The manual holds back only "a job that joins updated tables to ones that are still to
be updated". That breaks promise 5: a job that fits is scheduled within five minutes. PATIENCE=330 makes
this case wait those out.

Cause: environment.Pin in internal/ledger/client/machine.go asks Dataset.IsAmidFolder about the job's days
and not its tables, though a job has named its tables since 0.6.0.

The control lets the load finish.
"""

import os
import time

import lab
from folder_steps import DAYS, FLAGS, FOLDER, create, export, load_until_second_commit

PATIENCE = int(os.environ.get("PATIENCE", "40"))
cluster = lab.Cluster()
create(cluster, "visits", "labs", "calls")
export(500, "visits", "labs", "calls")
cluster.cli("load", "health", FOLDER, *FLAGS)
ada = cluster.user("ada")
sql = "SELECT COUNT(*) FROM calls"
assert cluster.decided_job(ada, "early", sql, *DAYS, rho=0.45, wait=0)[0] == 202

(FOLDER / "calls.csv").unlink()
export(600, "visits", "labs")
as_planned, commits = load_until_second_commit(cluster, cluster.admin)
assert as_planned or commits < 2

cluster.cli("dataset", "unlock", "health", *FLAGS, "--fraction", "1")
began = time.time()
while (seen := cluster.http("GET", "/v1/jobs/early?wait=10", ada))[0] in (
    0,
    202,
    429,
    503,
) and time.time() < began + PATIENCE:
    pass
late = cluster.decided_job(ada, "late", sql, *DAYS, rho=0.45)
assert late[0] == 200, late
lab.verdict(
    seen[0] == 200,
    "the waiting job was answered"
    if seen[0] == 200
    else f"{time.time() - began:.0f} s after all budget was unlocked, "
    "a job of a table that the folder lacks still waits "
    f"({seen[1]['reason']['message']}), and the same request under a new ID is answered",
)
