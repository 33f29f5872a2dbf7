"""Requests to a cluster, with failover and retries."""

from __future__ import annotations

import contextlib
import http.client
import ipaddress
import itertools
import queue
import random
import ssl
import threading
import time
from collections.abc import Sequence
from http import HTTPStatus
from urllib.parse import SplitResult, urlsplit

from ration.connections import Connections
from ration.errors import RefusedError, UnavailableError
from ration.replies import Offer, Reason, parse

_HEDGE_SECONDS = 1.0
_REPLY_SECONDS = 60.0
_FIRST_PAUSE_SECONDS = 0.02
_LONGEST_PAUSE_SECONDS = 1.0

# A node gives this code for a job that is charged, and whose answer is on the way.
_FINISHING = "finishing"


class Delivery:
    """Records whether any attempt at a request got as far as a connection."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._sent = self._ended = False

    def begin(self) -> None:
        """Is called before a request is written, and raises if it must not be."""
        with self._lock:
            if self._ended:
                raise ConnectionAbortedError("the call has ended")
            self._sent = True

    def end(self) -> bool:
        """Stops the attempts that are still connecting, and returns whether a node may have the request."""
        with self._lock:
            self._ended = True
            return self._sent


class Nodes:
    """Sends requests to one node for as long as it serves, and then to the next.

    A request that is unanswered a second after its wait also goes to a second node, in case the first
    is paused or cut off.
    """

    def __init__(self, urls: Sequence[str], token: str, ca_file: str | None, retry_seconds: float) -> None:
        checked = [_check_url(url.strip()) for url in urls if url.strip()]
        if not checked:
            raise ValueError("give a node's URL, or set RATION_URL")
        try:
            tls = ssl.create_default_context(cafile=ca_file)
        except OSError as error:
            raise ValueError(f"{ca_file} (ca_file or RATION_CA) is not a PEM certificate: {error}") from None
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self._nodes = [Connections(url, tls, headers) for url in checked]
        self._current = random.randrange(len(checked))
        self._retry_seconds = retry_seconds

    def send(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        wait_seconds: float = 0,
        *,
        finish_seconds: float = 0,
        delivery: Delivery | None = None,
    ) -> bytes:
        """Returns the body of a success, or of a job that is gone. The request must be safe to repeat.

        A job that is finishing is asked for during finish_seconds, even beyond retry_seconds.
        """
        finish_by = time.monotonic() + finish_seconds
        begin = (delivery or Delivery()).begin
        outcomes: queue.SimpleQueue[tuple[int, tuple[int, bytes] | Exception]] = queue.SimpleQueue()

        def ask(node: int) -> None:
            try:
                reply = self._nodes[node].exchange(method, path, body, wait_seconds + _REPLY_SECONDS, begin)
                outcomes.put((node, reply))
            except Exception as error:
                outcomes.put((node, error))

        count, first = len(self._nodes), self._current
        turns = (turn % count for turn in itertools.count(first))
        asked: set[int] = set()  # and not yet heard from
        failures, pause = 0, _FIRST_PAUSE_SECONDS
        give_up: float | None = None
        stated: Reason | None = None  # a node's own reason says more than a connection error
        hopeless: Reason | None = None  # that no retry can mend
        finishing = False  # in this round of the nodes
        while True:
            node = next(node for node in turns if node not in asked)
            asked.add(node)
            threading.Thread(target=ask, args=(node,), daemon=True).start()
            may_hedge = len(asked) == 1 and count > 1
            try:
                node, outcome = outcomes.get(timeout=wait_seconds + _HEDGE_SECONDS if may_hedge else None)
            except queue.Empty:
                continue
            asked.remove(node)
            if isinstance(outcome, OSError | http.client.HTTPException):
                unreachable = Reason(
                    "unreachable", f"no node answered: {self._nodes[node].url.geturl()}: {outcome}"
                )
                hopeless = _hopeless(self._nodes[node].url, outcome) or hopeless
            elif isinstance(outcome, Exception):
                raise outcome
            else:
                status, reply = outcome
                if status < HTTPStatus.MULTIPLE_CHOICES or status == HTTPStatus.GONE:
                    self._current = node
                    return reply
                stated, offer = _failure(status, reply)
                if status < HTTPStatus.INTERNAL_SERVER_ERROR and status != HTTPStatus.TOO_MANY_REQUESTS:
                    raise RefusedError(stated, offer)
                finishing = finishing or stated.code == _FINISHING
            failures += 1
            if failures % count == 0:
                # One node with a bad certificate is passed over, as long as another replies.
                if hopeless and not stated:
                    raise UnavailableError(hopeless)
                if finishing and time.monotonic() < finish_by:
                    give_up = None  # the cluster is well, and the answer is paid for
                else:
                    give_up = give_up or time.monotonic() + self._retry_seconds
                    if time.monotonic() >= give_up:
                        raise UnavailableError(stated or unreachable)
                finishing = False
                time.sleep(pause * random.uniform(0.5, 1.5))
                pause = min(2 * pause, _LONGEST_PAUSE_SECONDS)

    def close(self) -> None:
        for node in self._nodes:
            node.close()


_OUT_OF_DATE = (9, 10)  # OpenSSL's codes for a certificate that has yet to begin, or has ended


def _hopeless(url: SplitResult, error: Exception) -> Reason | None:
    """Returns the reason and the remedy, for an error that no retry can mend."""
    if isinstance(error, ssl.SSLCertVerificationError) and error.verify_code in _OUT_OF_DATE:
        return Reason(
            "untrusted",
            f"{url.geturl()}: {error.verify_message}; check this machine's clock; if that is right, "
            'an operator must run "ration cluster renew"',
        )
    if isinstance(error, ssl.SSLCertVerificationError):
        return Reason(
            "untrusted",
            f"{url.geturl()}: {error.verify_message}; set RATION_CA or ca_file to the authority that "
            "signed the nodes' certificates, and name the nodes as those do",
        )
    if isinstance(error, ssl.SSLError) and error.reason in ("WRONG_VERSION_NUMBER", "RECORD_LAYER_FAILURE"):
        return Reason("not_https", f"{url.geturl()}: check the URL, as this port doesn't serve https")
    return None


def _failure(status: int, body: bytes) -> tuple[Reason, Offer | None]:
    with contextlib.suppress(ValueError, KeyError, TypeError, AttributeError):
        reply = parse(body)
        if reason := Reason.of(reply):
            return reason, Offer.of(reply)
    return Reason("not_ration", f"the server replied {status}, and not as a Ration node does"), None


def _check_url(text: str) -> SplitResult:
    url = urlsplit(text)
    if url.scheme not in ("http", "https") or not url.hostname:
        raise ValueError(f"{text!r} is not a node's URL, such as http://127.0.0.1:7400")
    if url.scheme == "http" and not _is_loopback(url.hostname):
        raise ValueError(f"{text} would send the token unencrypted; use https")
    return url


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
