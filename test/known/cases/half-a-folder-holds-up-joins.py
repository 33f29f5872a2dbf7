"""A source's own token loads a folder, and its command is killed between the commits of two tables.
Every analyst's join of those tables then gets 503, until the source or a steward acts.

The control lets the load finish.
"""

# known: slow
# known: racy

import contextlib
import json
import socket
import subprocess
import threading

import lab

cluster = lab.Cluster()
table = {
    "day": {"column": "day"},
    "rows_per_day": 1,
    "columns": {"kind": {"type": "category", "values": ["a", "b"]}},
}
schema = {
    "name": "health",
    "cap": {"rho": 24},
    "unlock": "immediate",
    "unit": {"column": "patient_id", "days_per_year": 24},
    "tables": {"visits": table, "labs": table},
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


export(500, "visits", "labs")
cluster.cli("load", "health", folder, *flags, "--source", "north")
added = {"name": "north", "roles": ["source"], "dataset": "health", "source": "north"}
token = cluster.http("POST", "/v1/users", cluster.admin, added)[1]["token"]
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
export(600, "visits", "labs")
loader = subprocess.Popen(
    [lab.BIN, "load", "health", folder, *flags],
    env=cluster.env() | {"RATION_URL": f"http://127.0.0.1:{lab.PORT + 90}", "RATION_TOKEN": token},
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)
assert loader.wait(120) == (0 if lab.CONTROL else -9)

sql = "SELECT COUNT(*) FROM visits WHERE patient_id IN (SELECT patient_id FROM labs)"
job = {"sql": sql, "from": days[0], "to": days[1], "rho": 0.1}
status, reply = cluster.http("PUT", "/v1/jobs/join?wait=20", cluster.user("ada"), job)
lab.verdict(status == 200, f"the join got {status} {reply.get('reason')}")
