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

import contextlib
import json
import os
import socket
import subprocess
import threading
import time

import lab

PATIENCE = int(os.environ.get("PATIENCE", "40"))
cluster = lab.Cluster()
table = {
    "day": {"column": "day"},
    "rows_per_day": 1,
    "columns": {"kind": {"type": "category", "values": ["a", "b"]}},
}
schema = {
    "name": "health",
    "cap": {"rho": 24},
    "unit": {"column": "patient_id", "days_per_year": 24},
    "tables": {"visits": table, "labs": table, "calls": table},
}
cluster.cli("dataset", "create", lab.write("health.yaml", json.dumps(schema)))
days = "2026-01-01", "2026-01-07"
flags = "--from", days[0], "--to", days[1]
folder = lab.TMP / "export"
folder.mkdir()


def export(patients: int, *tables: str) -> None:
    for name in tables:
        (folder / f"{name}.csv").write_text(
            "patient_id,day,kind\n" + "".join(f"{p},2026-01-0{1 + p % 7},a\n" for p in range(1, patients))
        )


export(500, "visits", "labs", "calls")
cluster.cli("load", "health", folder, *flags)
ada = cluster.user("ada")
sql = "SELECT COUNT(*) FROM calls"
assert cluster.decided_job(ada, "early", sql, *days, rho=0.45, wait=0)[0] == 202

commits = []


def copy(source: socket.socket, sink: socket.socket) -> None:
    with contextlib.suppress(OSError), source, sink:
        while data := source.recv(1 << 16):
            commits.extend([1] * (data.startswith(b"POST ") and b"/commit" in data.split(b"\r\n")[0]))
            if len(commits) == 2 and not lab.CONTROL:
                return loader.kill()
            sink.sendall(data)


def proxy(listener: socket.socket) -> None:
    while True:
        near, far = (
            listener.accept()[0],
            socket.create_connection(("127.0.0.1", int(cluster.nodes[0]["url"].split(":")[-1]))),
        )
        for ends in (near, far), (far, near):
            threading.Thread(target=copy, args=ends, daemon=True).start()


threading.Thread(
    target=proxy, args=(socket.create_server(("127.0.0.1", lab.PORT + 90)),), daemon=True
).start()
(folder / "calls.csv").unlink()
export(600, "visits", "labs")
loader = subprocess.Popen(
    [lab.BIN, "load", "health", folder, *flags],
    env=cluster.env() | {"RATION_URL": f"http://127.0.0.1:{lab.PORT + 90}"},
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)
assert loader.wait(120) == (0 if lab.CONTROL else -9) or len(commits) < 2

cluster.cli("dataset", "unlock", "health", *flags, "--fraction", "1")
began = time.time()
while (seen := cluster.http("GET", "/v1/jobs/early?wait=10", ada))[0] in (
    0,
    202,
    429,
    503,
) and time.time() < began + PATIENCE:
    pass
late = cluster.decided_job(ada, "late", sql, *days, rho=0.45)
assert late[0] == 200, late
lab.verdict(
    seen[0] == 200,
    "the waiting job was answered"
    if seen[0] == 200
    else f"{time.time() - began:.0f} s after all budget was unlocked, "
    "a job of a table that the folder lacks still waits "
    f"({seen[1]['reason']['message']}), and the same request under a new ID is answered",
)
