from __future__ import annotations

import contextlib
import http.client
import os
import ssl
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

import pytest

from ration.connections import Connections


class Peers(BaseHTTPRequestHandler):
    """Replies with the caller's port, and hangs up unannounced after /last or a byte short of /cut."""

    protocol_version = "HTTP/1.1"

    def do_GET(self) -> None:
        port = str(self.client_address[1]).encode()
        self.wfile.write(b"HTTP/1.1 103 Early Hints\r\nLink: </a>\r\n\r\n")  # as a proxy may
        self.send_response(200)
        self.send_header("Content-Length", str(len(port) + (self.path == "/cut")))
        self.end_headers()
        self.wfile.write(port)
        self.close_connection = self.path in ("/last", "/cut")


@pytest.fixture
def node() -> Iterator[Connections]:
    with ThreadingHTTPServer(("127.0.0.1", 0), Peers) as server:
        threading.Thread(target=server.serve_forever).start()
        url = urlsplit(f"http://127.0.0.1:{server.server_port}")
        with contextlib.closing(Connections(url, ssl.create_default_context(), {})) as connections:
            yield connections
        server.shutdown()


def port(node: Connections, path: str = "/") -> bytes:
    return node.exchange("GET", path, None, 60, lambda: None, lambda: None)[1]


def test_a_connection_is_kept_until_the_node_drops_it(node: Connections) -> None:
    first = port(node)
    assert port(node, "/last") == first
    assert port(node) != first


def test_a_forked_process_opens_its_own(node: Connections, monkeypatch: pytest.MonkeyPatch) -> None:
    parents, child = port(node), os.getpid() + 1
    monkeypatch.setattr("os.getpid", lambda: child)
    assert port(node) != parents


def test_a_reply_that_is_cut_short_fails(node: Connections) -> None:
    with pytest.raises(http.client.IncompleteRead):
        port(node, "/cut")
