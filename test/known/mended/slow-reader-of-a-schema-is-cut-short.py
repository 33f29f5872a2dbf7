"""A reply with a schema is cut short after 2 minutes, although its reader is far faster than the slowest
transfer of docs/api.md.

The dataset has 25 diagnosis columns that share 70,000 codes, as a table of claims does, so the reply has 17
MB. A proxy passes it on at 1 Mbit/s. `ration load` starts from that reply, and fails each time. Before
5d0cdf50 it succeeded. The streamed body now checks the request's context at each write, and that ends at
admission.WorkTimeout.

The control passes 4 Mbit/s.
"""

# known: slow

# known: large

import contextlib
import socket
import subprocess
import threading
import time

from lab import BIN, CONTROL, PORT, Cluster, verdict, write

BYTES_A_SECOND, DAY = 500_000 if CONTROL else 125_000, "2026-01-01"
cluster = Cluster(nodes=1, replicas=1)
codes, names = [f"A{n:06d}" for n in range(70_000)], [f"dx{n}" for n in range(25)]
cluster.create("claims", {name: {"type": "category", "values": codes} for name in names})
rows = write("rows.csv", f"patient_id,visit_date,{','.join(names)}\n1,{DAY},{','.join(codes[:25])}\n")


def carry(source: socket.socket, sink: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(16384):
            sink.sendall(data)
            time.sleep(len(data) / BYTES_A_SECOND)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def serve(listener: socket.socket) -> None:
    while True:
        near, far = listener.accept()[0], socket.socket()
        far.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        far.connect(("127.0.0.1", int(cluster.nodes[0]["url"].rsplit(":", 1)[1])))
        for ends in ((near, far), (far, near)):
            threading.Thread(target=carry, args=ends, daemon=True).start()


threading.Thread(target=serve, args=(socket.create_server(("127.0.0.1", PORT + 50)),), daemon=True).start()
started = time.time()
done = subprocess.run(
    [BIN, "load", "claims", rows, "--from", DAY, "--to", DAY],
    env={**cluster.env(), "RATION_URL": f"http://127.0.0.1:{PORT + 50}"},
    capture_output=True,
    text=True,
    timeout=600,
)
verdict(
    done.returncode == 0,
    f"a load of one row exits {done.returncode} after {time.time() - started:.0f} s: {done.stderr[-300:]}",
)
