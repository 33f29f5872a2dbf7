"""A proxy holds R's CREATE OR REPLACE VIEW back until R has given up. The analyst then saves another
definition, which is confirmed. The first request arrives and undoes it, unless it has `seen`.

The control sends the first statement with the command.
"""

import socket
import subprocess
import threading
import time
from urllib.parse import urlsplit

import lab
import steps

cluster = lab.Cluster(nodes=1, replicas=1)
ada = cluster.user("ada")
steps.visits(cluster)
node, listener = urlsplit(cluster.nodes[0]["url"]), socket.create_server(("127.0.0.1", lab.PORT + 90))
is_held, release = threading.Event(), threading.Event()


def relay(client):
    upstream = socket.create_connection((node.hostname, node.port))

    def back(first):
        while data := first.recv(65536):
            client.sendall(data)

    threading.Thread(target=back, args=(upstream,), daemon=True).start()
    while data := client.recv(65536):
        if data.startswith(b"PUT "):
            is_held.set()
            release.wait()
            upstream = socket.create_connection((node.hostname, node.port))  # the node has closed an idle one
        upstream.sendall(data)
    time.sleep(60)


def accept():
    while True:
        threading.Thread(target=relay, args=(listener.accept()[0],), daemon=True).start()


threading.Thread(target=accept, daemon=True).start()
view = "CREATE OR REPLACE VIEW adults AS SELECT patient_id FROM visits WHERE age >= {}".format
r = [
    "Rscript",
    "-e",
    f'source("{lab.SRC}/examples/r/ration.R"); ration_query("{view(18)}", retry_seconds = 0)',
]
command = [lab.BIN, "query", view(18), "--retry-for", "1s"] if lab.CONTROL else r
sender = subprocess.Popen(
    command,
    env={**cluster.env(ada), "RATION_URL": f"http://127.0.0.1:{lab.PORT + 90}"},
    stderr=subprocess.DEVNULL,
)
assert is_held.wait(60)
try:
    sender.wait(12)
except subprocess.TimeoutExpired:
    sender.kill()
cluster.cli("query", view(21), token=ada)
release.set()
time.sleep(2)
shown = cluster.cli("view", "show", "adults", token=ada).stdout.strip().splitlines()[-1]
lab.verdict("21" in shown, "after 21 was confirmed, the view is: " + shown)
