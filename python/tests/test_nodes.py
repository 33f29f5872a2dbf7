from __future__ import annotations

import contextlib
import http.client
import json
import socket
import ssl
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace
from urllib.parse import urlsplit

import pytest
from conftest import Cluster

import ration
from ration.connections import Connections
from ration.nodes import Nodes, _Budget, _Turns

COUNT = "SELECT COUNT(*) FROM visits"


@contextlib.contextmanager
def losing_replies(node: str, lost: list[bytes], losses: int) -> Iterator[str]:
    """Serves a relay to a node that hangs up in place of its first few replies."""

    class Relay(BaseHTTPRequestHandler):
        def do_PUT(self) -> None:
            body = self.rfile.read(int(self.headers["Content-Length"]))
            with contextlib.closing(http.client.HTTPConnection(urlsplit(node).netloc)) as connection:
                connection.request("PUT", self.path, body, {"Authorization": self.headers["Authorization"]})
                response = connection.getresponse()
                reply = response.read()
            if len(lost) < losses:
                lost.append(reply)
                return
            self.send_response(response.status)
            self.end_headers()
            self.wfile.write(reply)

    with ThreadingHTTPServer(("127.0.0.1", 0), Relay) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def test_lost_replies_are_charged_once(cluster: Cluster, token: str, client: ration.Client) -> None:
    lost: list[bytes] = []
    with losing_replies(cluster.urls[0], lost, 3) as relay:
        job = ration.Client(relay, token).run(
            COUNT, start="2026-12-02", end="2026-12-02", rho=0.5, reuse=False
        )
    assert lost == [job.raw] * 3
    assert client.budget("visits")["mine"].sum() == 0.5


def test_a_failing_node_is_passed_over(cluster: Cluster, token: str) -> None:
    lost: list[bytes] = []
    with losing_replies(cluster.urls[0], lost, 1000) as relay:
        while not lost:  # each client starts at a random node
            client = ration.Client([relay, cluster.urls[1]], token, retry_seconds=0)
            job = client.run(COUNT, start="2026-12-02", end="2026-12-02", rho=0.001, reuse=False)
    assert lost == [job.raw]


def test_a_silent_node_is_hedged(cluster: Cluster, token: str, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("random.randrange", lambda _: 0)
    monkeypatch.setattr("ration.nodes._REPLY_SECONDS", 3600)
    with socket.create_server(("127.0.0.1", 0)) as silent:
        client = ration.Client([f"http://127.0.0.1:{silent.getsockname()[1]}", cluster.urls[0]], token)
        assert client.run(COUNT, start="2026-12-02", end="2026-12-02", rho=0.001).state == "answered"


def test_an_untrusted_node_does_not_end_a_slow_job(monkeypatch: pytest.MonkeyPatch) -> None:
    failures = threading.Semaphore(0)
    answer = b'{"id":"slow","state":"answered"}'

    def exchange(node: Connections, *_: object) -> tuple[int, bytes]:
        if node.url.hostname == "untrusted.invalid":
            failures.release()
            error = ssl.SSLCertVerificationError()
            error.verify_code, error.verify_message = 20, "unknown authority"
            raise error
        for _try in range(4):
            failures.acquire(timeout=60)
        return 200, answer

    monkeypatch.setattr(Connections, "exchange", exchange)
    monkeypatch.setattr("random.randrange", lambda _: 0)
    nodes = Nodes(["https://untrusted.invalid", "https://slow.invalid"], "token", None, 3600)
    assert nodes.send("GET", "/v1/jobs/slow") == answer
    with pytest.raises(ration.UnavailableError, match="RATION_CA"):
        Nodes(["https://untrusted.invalid"] * 3, "token", None, 3600).send("GET", "/v1/jobs/slow")


def test_a_fetch_does_not_spend_its_wait_on_a_silent_node(
    cluster: Cluster, token: str, client: ration.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    job = client.run(COUNT, start="2026-12-02", end="2026-12-02", rho=0.001)
    monkeypatch.setattr("random.randrange", lambda _: 0)
    with socket.create_server(("127.0.0.1", 0)) as silent:
        client = ration.Client([f"http://127.0.0.1:{silent.getsockname()[1]}", cluster.urls[0]], token)
        assert client.job(job.id, wait_seconds=5).raw == job.raw
        with silent.accept()[0] as connection:
            assert b"wait=5" not in connection.recv(4096)


def test_an_unknown_outcome_names_the_job(cluster: Cluster, token: str, client: ration.Client) -> None:
    lost: list[bytes] = []
    with (
        losing_replies(cluster.urls[0], lost, 1000) as relay,
        pytest.raises(ration.UnavailableError) as failure,
    ):
        ration.Client(relay, token, retry_seconds=0).run(
            COUNT, start="2026-12-02", end="2026-12-02", rho=0.001
        )
    job_id = json.loads(lost[0])["id"]
    assert job_id in failure.value.__notes__[0]
    assert client.job(job_id).raw == lost[0]


def test_a_wrong_token_is_refused(cluster: Cluster) -> None:
    with pytest.raises(ration.RefusedError) as refusal:
        ration.Client(cluster.urls, "wrong").jobs()
    assert refusal.value.reason.code == "unknown_token"


@pytest.mark.parametrize(
    ("url", "message"), [("http://ration.invalid", "unencrypted"), ("ration:7400", "URL")]
)
def test_bad_urls_are_refused_before_any_request(url: str, message: str) -> None:
    with pytest.raises(ValueError, match=message):
        ration.Client(url, "token")


def test_silent_nodes_cost_one_attempts_time_and_not_one_each(monkeypatch: pytest.MonkeyPatch) -> None:
    now = 0.0
    monkeypatch.setattr("ration.nodes.time", SimpleNamespace(monotonic=lambda: now))
    for count in 1, 3, 200:
        now = 0.0
        turns, timeouts = _Turns(count, 0, 0, 30), list[tuple[float, int]]()
        while not turns.are_over():
            if (node := turns.take()) is not None:
                timeouts.append((now + 60, node))
            if timeouts and timeouts[0][0] <= now:
                turns.heard_from(timeouts.pop(0)[1])
            now += 0.5
        assert turns.heard >= 3
        assert now < 30 + 60 + 2


def test_an_outage_gets_few_retries_and_its_backlog_drains(monkeypatch: pytest.MonkeyPatch) -> None:
    now = 0.0
    monkeypatch.setattr("ration.nodes.time", SimpleNamespace(monotonic=lambda: now))
    budget, calls, refused, jobs = _Budget(), list[_Turns](), 0, 200
    for tick in range(jobs + 100):
        now = tick / 10
        if tick < jobs:
            calls.append(_Turns(50, 0, 0, 30, budget))
        for turns in list(calls):
            while turns in calls and (node := turns.take()) is not None:
                turns.heard_from(node)
                if tick < jobs:
                    turns.put_off()
                    refused += 1
                else:
                    turns.succeeded()
                    calls.remove(turns)
    assert refused < 4 * jobs
    assert not calls


def test_a_reply_that_is_arriving_is_not_hedged(monkeypatch: pytest.MonkeyPatch) -> None:
    now = 0.0
    monkeypatch.setattr("ration.nodes.time", SimpleNamespace(monotonic=lambda: now))
    turns = _Turns(3, 0, 0, 30)
    assert turns.take() == 0
    while now < 20:
        turns.arriving(0)
        now += 2
        assert turns.take() is None
    now += 5
    assert turns.take() == 1


def test_a_late_copy_of_a_view_statement_undoes_no_later_one(
    client: ration.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    define = "/* a /* b */ */ -- c\n CREATE OR REPLACE VIEW chosen AS SELECT {} FROM visits.visits"
    send, held = client._nodes.send, []

    def hold(method: str, path: str, body: bytes | None = None, *_: object, **__: object) -> bytes:
        if method != "PUT":
            return send(method, path)
        held.append((method, path, body))
        raise KeyboardInterrupt

    monkeypatch.setattr(client._nodes, "send", hold)
    with pytest.raises(KeyboardInterrupt):
        client.run(define.format("patient_id"))
    monkeypatch.undo()
    client.run(define.format("visit_date"))
    with pytest.raises(ration.RefusedError, match="changed after this request was made"):
        send(*held[0])
