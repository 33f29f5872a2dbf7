"""A folder of tables whose load is killed half way."""

import contextlib
import json
import socket
import subprocess
import threading

import lab

DAYS = "2026-01-01", "2026-01-07"
FLAGS = "--from", DAYS[0], "--to", DAYS[1]
FOLDER = lab.TMP / "export"


def create(cluster: lab.Cluster, *tables: str, **settings: str) -> None:
    table = {
        "day": {"column": "day"},
        "rows_per_day": 1,
        "columns": {"kind": {"type": "category", "values": ["a", "b"]}},
    }
    schema = {
        "name": "health",
        "cap": {"rho": 24},
        "unit": {"column": "patient_id", "days_per_year": 24},
        "tables": dict.fromkeys(tables, table),
    }
    cluster.cli("dataset", "create", lab.write("health.yaml", json.dumps(schema | settings)))
    FOLDER.mkdir()


def export(patients: int, *tables: str) -> None:
    for name in tables:
        (FOLDER / f"{name}.csv").write_text(
            "patient_id,day,kind\n" + "".join(f"{p},2026-01-0{1 + p % 7},a\n" for p in range(1, patients))
        )


def load_until_second_commit(cluster: lab.Cluster, token: str) -> tuple[bool, int]:
    """Kills the load there, but for the control. Says if it ended so, and how many commits it sent."""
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
            near = listener.accept()[0]
            far = socket.create_connection(("127.0.0.1", int(cluster.nodes[0]["url"].split(":")[-1])))
            for ends in (near, far), (far, near):
                threading.Thread(target=copy, args=ends, daemon=True).start()

    port = lab.PORT + 90
    threading.Thread(target=proxy, args=(socket.create_server(("127.0.0.1", port)),), daemon=True).start()
    loader = subprocess.Popen(
        [lab.BIN, "load", "health", FOLDER, *FLAGS],
        env=cluster.env() | {"RATION_URL": f"http://127.0.0.1:{port}", "RATION_TOKEN": token},
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    return loader.wait(120) == (0 if lab.CONTROL else -9), len(commits)
