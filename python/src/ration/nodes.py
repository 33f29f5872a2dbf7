"""Requests to a cluster, with failover and retries."""

from __future__ import annotations

import contextlib
import http.client
import ipaddress
import itertools
import math
import queue
import random
import re
import ssl
import threading
import time
from collections.abc import Sequence
from http import HTTPStatus
from typing import Any
from urllib.parse import SplitResult, unquote_to_bytes, urlsplit

from ration.connections import Connections
from ration.errors import RefusedError, UnavailableError
from ration.replies import Offer, Reason, parse

_HEDGE_SECONDS = 1.0
_BALANCED_SECONDS = 5.0  # the same with one URL, which may be a load balancer's
_REFUSALS_APART_SECONDS = 3.0  # how long one copy's refusal waits for the replies to the others
_STALLED_SECONDS = 5.0  # how long a reply that has begun must stand still before another node is asked
_REPLY_SECONDS = 60.0
_FIRST_PAUSE_SECONDS = 0.02
_LONGEST_PAUSE_SECONDS = 1.0

# A client's budget for retries. Each call earns a part of one, and each retry that succeeds earns more, so
# a backlog drains ever faster once the cluster is well. The balance returns towards _SPARE_RETRIES.
_FREE_RETRIES = 2  # of each call, since the fault may be one node's
_SPARE_RETRIES = 10
_RETRIES_PER_CALL = 0.25
_RETRIES_PER_SUCCESS = 2
_BUDGET_MEMORY_SECONDS = 3.0

# A node gives this code for a job that is charged, and whose answer is on the way.
_FINISHING = "finishing"
# And this one if the ledger has another request under the job's ID.
_ID_REUSED = "id_reused"


class Delivery:
    """Records the copies of a job that got as far as a connection.

    A node that refuses one, say for an expired token, knows nothing of the others. So a refusal is the
    job's outcome only if the ledger has logged it under the ID, or every copy has had one.
    """

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._sent = self._ended = False
        self._open = 0  # the copies that no node has refused

    def begin(self) -> None:
        """Is called before a request is written, and raises if it must not be."""
        with self._lock:
            if self._ended:
                raise ConnectionAbortedError("the call has ended")
            self._sent = True
            self._open += 1

    def refuse(self) -> bool:
        """Notes that a node has refused one copy. If that was the last, ends the call and returns True."""
        with self._lock:
            self._open -= 1
            self._ended = self._ended or self._open == 0
            return self._open == 0

    def end(self) -> bool:
        """Stops the attempts that are still connecting, and returns whether a node may have the request."""
        with self._lock:
            self._ended = True
            return self._sent


class _Budget:
    """Bounds the retries of all of a client's calls. In an overload or an outage each adds to the cause."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._earned, self._at = 0.0, time.monotonic()

    def add(self, retries: float) -> bool:
        """Returns False, and changes nothing, if that would overdraw the budget."""
        with self._lock:
            now = time.monotonic()
            self._earned *= math.exp((self._at - now) / _BUDGET_MEMORY_SECONDS)
            self._at = now
            if self._earned + retries < -_SPARE_RETRIES:
                return False
            self._earned += retries
            return True


class _Turns:
    """Says which node one call asks next, and when, and when the call gives up."""

    def __init__(
        self, count: int, first: int, wait_seconds: float, retry_seconds: float, budget: _Budget | None = None
    ) -> None:
        self._budget = budget or _Budget()
        self._budget.add(_RETRIES_PER_CALL)
        self._put_off, self._needs_budget = 0, False
        self._count, self._wait_seconds, self._retry_seconds = count, wait_seconds, retry_seconds
        self._order = (turn % count for turn in itertools.count(first))
        self._asked: list[int] = []  # and not yet heard from
        self._next_at, self._pause = time.monotonic(), _FIRST_PAUSE_SECONDS
        self._stalls_at = [0.0] * count  # of each node whose reply is arriving
        self.heard = 0
        self.refusal: Reason | None = None  # of one copy of a job, while others are open
        self._stop_at = math.inf
        self.start_again()

    def start_again(self) -> None:
        """Asks for retry_seconds from now on, and for one attempt's time if some node has not been asked."""
        waited = time.monotonic() + self._wait_seconds
        self._retry_until, self._try_all_until = waited + self._retry_seconds, waited + _REPLY_SECONDS
        self._untried = self._count

    def stop(self, refusal: Reason) -> None:
        """Asks no more, and gives the nodes that were only slow a moment to reply."""
        if not self.refusal:
            self._stop_at = time.monotonic() + _REFUSALS_APART_SECONDS
        self.refusal = refusal

    def _may_ask(self) -> bool:
        now = time.monotonic()
        in_time = now < self._retry_until or (self._untried > 0 and now < self._try_all_until)
        return in_time and not self.refusal and (self._count == 1 or len(self._asked) < self._count)

    def arriving(self, node: int) -> None:
        """Puts off the next node, whose copy of a long answer would only share the line with this one."""
        self._stalls_at[node] = time.monotonic() + _STALLED_SECONDS

    def _seconds_to_ask(self) -> float:
        return max(0, max(self._next_at, *self._stalls_at) - time.monotonic())

    def take(self) -> int | None:
        """Returns a node if it is time to ask one."""
        if not self._may_ask() or self._seconds_to_ask() > 0:
            return None
        if self._needs_budget and not self._budget.add(-1):
            self._untried = 0
            self._back_off()
            return None
        self._needs_budget = False
        node = next(node for node in self._order if node not in self._asked or self._count == 1)
        silence = _HEDGE_SECONDS if self._count > 1 else _BALANCED_SECONDS
        self._next_at = time.monotonic() + self._wait_seconds + silence * 2 ** len(self._asked)
        self._asked.append(node)
        self._untried -= 1
        return node

    def heard_from(self, node: int) -> None:
        """Notes a reply or a failure. The next node is asked at once, or after a pause if all have been."""
        self._asked.remove(node)
        self._stalls_at[node] = 0
        self.heard += 1
        self._next_at = time.monotonic()
        self._retry_until = min(self._retry_until, self._next_at + self._retry_seconds)
        if self.heard % self._count == 0:
            self._back_off()

    def _back_off(self) -> None:
        self._next_at = time.monotonic() + self._pause * random.uniform(0.5, 1.5)
        self._pause = min(2 * self._pause, _LONGEST_PAUSE_SECONDS)

    def put_off(self) -> None:
        """Notes a reply that says to try again."""
        self._put_off += 1
        self._needs_budget = self._put_off > _FREE_RETRIES

    def succeeded(self) -> None:
        """Notes a reply that ends the call."""
        if self._put_off:
            self._budget.add(_RETRIES_PER_SUCCESS)

    def seconds_to_next(self) -> float | None:
        """Returns how long to wait for a reply before looking again, or None if only a reply can matter."""
        if self.refusal:
            return max(0, self._stop_at - time.monotonic())
        if self._asked and not self._may_ask():
            return None
        return self._seconds_to_ask()

    def all_have_failed(self) -> bool:
        """Tells whether every node has been heard from, and none is still at work."""
        return self.heard >= self._count and not self._asked

    def are_over(self) -> bool:
        if self.refusal and time.monotonic() >= self._stop_at:
            return True
        return not self._asked and not self._may_ask()


class Nodes:
    """Sends requests to one node for as long as it serves, and then to the next.

    A request that is unanswered a second after its wait also goes to a second node, in case the first
    is paused or cut off, and to further ones after ever longer silences.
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
        self._retry_seconds, self._budget = retry_seconds, _Budget()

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
        begin, of_job = (delivery or Delivery()).begin, path.startswith("/v1/jobs/")
        outcomes: queue.SimpleQueue[tuple[int, tuple[int, bytes] | Exception]] = queue.SimpleQueue()

        def ask(node: int) -> None:
            try:
                reply = self._nodes[node].exchange(
                    method, path, body, wait_seconds + _REPLY_SECONDS, begin, lambda: turns.arriving(node)
                )
                outcomes.put((node, reply))
            except Exception as error:
                outcomes.put((node, error))

        count, finish_by = len(self._nodes), time.monotonic() + finish_seconds
        turns = _Turns(count, self._current, wait_seconds, self._retry_seconds, self._budget)
        unreachable = Reason("unreachable", "no node answered")
        stated: Reason | None = None  # a node's own reason says more than a connection error
        hopeless: Reason | None = None  # that no retry can mend
        while True:
            if (node := turns.take()) is not None:
                threading.Thread(target=ask, args=(node,), daemon=True).start()
            if turns.are_over():
                raise UnavailableError(turns.refusal or stated or unreachable)
            try:
                node, outcome = outcomes.get(timeout=turns.seconds_to_next())
            except queue.Empty:
                continue
            turns.heard_from(node)
            if isinstance(outcome, OSError | http.client.HTTPException):
                url = self._nodes[node].url
                unreachable = Reason("unreachable", f"no node answered: {url.geturl()}: {outcome}")
                hopeless = _hopeless(url, outcome) or hopeless
                # One node with a bad certificate is passed over, as long as another replies.
                if hopeless and not stated and turns.all_have_failed():
                    raise UnavailableError(hopeless)
                continue
            if isinstance(outcome, Exception):
                raise outcome
            status, reply = outcome
            if of_job and _names_another(reply, path):
                reply = b""  # so it counts as a gateway's own
            if _is_result(status, reply, of_job=of_job):
                self._current = node
                turns.succeeded()
                return reply
            stated, offer, fields = _failure(status, reply)
            if stated.code == _FINISHING and time.monotonic() < finish_by:
                turns.start_again()  # the cluster is well, and the answer is paid for
                continue
            may_pass = status >= HTTPStatus.INTERNAL_SERVER_ERROR or status == HTTPStatus.TOO_MANY_REQUESTS
            if may_pass or (of_job and not fields):  # to a job, a gateway's own reply is never final
                turns.put_off()
                continue
            self._current = node
            turns.succeeded()
            is_logged = "id" in fields or stated.code == _ID_REUSED
            if not delivery or is_logged or (fields.get("state") == "refused" and delivery.refuse()):
                raise RefusedError(stated, offer, is_verdict=is_logged)
            turns.stop(no_verdict(stated))

    def close(self) -> None:
        for node in self._nodes:
            node.close()


def no_verdict(refusal: Reason) -> Reason:
    """Returns what to tell in place of a refusal that would falsely pass for a job's outcome."""
    doubt = "That is no verdict on the job, whose outcome is unknown."
    return Reason(refusal.code, f"{refusal.message}\n{doubt}")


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


_JOB_STATE = re.compile(rb'"state":\s*"(?:answered|waiting|cancelled|expired|abandoned)"')
_FIRST_ID = re.compile(rb'"id":\s*"([^"\\]*)"')


def _names_another(body: bytes, path: str) -> bool:
    """Tells whether a body is about another job than the path's, as when a cache mixes up its replies."""
    named = _FIRST_ID.search(body)
    return named is not None and named[1] != unquote_to_bytes(urlsplit(path).path.rpartition("/")[2])


def _is_result(status: int, body: bytes, *, of_job: bool) -> bool:
    """Tells a success or a job that is gone from a failure, without parsing a large answer."""
    is_job = body.startswith(b"{") and b'"id":' in body and _JOB_STATE.search(body) is not None
    if status == HTTPStatus.GONE:
        return is_job
    return status < HTTPStatus.MULTIPLE_CHOICES and (is_job or not of_job)


def _failure(status: int, body: bytes) -> tuple[Reason, Offer | None, dict[str, Any]]:
    """Returns a failure's reason and offer, and all its fields if it is a node's."""
    with contextlib.suppress(ValueError, KeyError, TypeError, AttributeError):
        reply = parse(body)
        if reason := Reason.of(reply):
            return reason, Offer.of(reply), reply
    return Reason("not_ration", f"the server replied {status}, and not as a Ration node does"), None, {}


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
