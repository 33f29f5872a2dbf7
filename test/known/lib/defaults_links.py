"""Proxies between the nodes of a lab.Cluster, by which one node can be cut off from the others."""

import contextlib
import json
import re
import socket
import threading

import lab


class Links:
    """Restarts the nodes with the documented setting `peers`. A link that is cut holds its bytes back, as a
    broken route does.
    """

    def __init__(self, cluster, first_port=lab.PORT + 40):
        files = [
            cluster.dir / "config" / f"node{node + 1}" / "node.yaml" for node in range(len(cluster.nodes))
        ]
        targets = [int(re.search(r"peer_listen: .*:(\d+)", file.read_text())[1]) for file in files]
        self._open = {}
        for node, file in enumerate(files):
            peers = {}
            for other, target in enumerate(targets):
                if other != node:
                    port = first_port + len(self._open)
                    peers[other + 1] = f"127.0.0.1:{port}"
                    is_open = self._open[node, other] = threading.Event()
                    _run(_accept, socket.create_server(("127.0.0.1", port)), target, is_open)
            file.write_text(
                file.read_text() + "peers:\n" + "".join(f"  {n}: {to}\n" for n, to in peers.items())
            )
            cluster.kill(node)
        self.mend()
        for node in range(len(files)):
            cluster.start(node)
        self.status = json.loads(cluster.cli("status", "--json", "--wait", "2m").stdout)

    def cut_off(self, node):
        for link, is_open in self._open.items():
            if node in link:
                is_open.clear()

    def mend(self):
        for is_open in self._open.values():
            is_open.set()


def _run(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


def _accept(listener, target, is_open):
    while True:
        near = listener.accept()[0]
        try:
            far = socket.create_connection(("127.0.0.1", target))
        except OSError:
            near.close()
            continue
        for end in (near, far):
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        _run(_copy, near, far, is_open)
        _run(_copy, far, near, is_open)


def _copy(source, sink, is_open):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            is_open.wait()
            sink.sendall(data)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)
