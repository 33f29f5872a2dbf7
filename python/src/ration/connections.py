"""Connections to one node, kept open between requests."""

from __future__ import annotations

import http.client
import os
import ssl
import time
import weakref
from collections import deque
from collections.abc import Callable
from urllib.parse import SplitResult

_CONNECT_SECONDS = 2.0
_PART_BYTES = 16 << 10
_IDLE_SECONDS = 60.0  # less than a node's


class _FinalResponse(http.client.HTTPResponse):
    """Passes over every interim reply, such as 103 Early Hints. http.client does so only for 100."""

    def _read_status(self) -> tuple[str, int, str]:
        version, status, reason = super()._read_status()  # type: ignore[misc]
        is_interim = http.client.SWITCHING_PROTOCOLS < status < http.client.OK
        return version, http.client.CONTINUE if is_interim else status, reason


class Connections:
    """Lends each connection to one request at a time. It may be shared between threads."""

    def __init__(self, url: SplitResult, tls: ssl.SSLContext, headers: dict[str, str]) -> None:
        self.url, self._tls, self._headers = url, tls, headers
        # Each with the process that opened it and the time of its last use, the longest idle first.
        self._idle: deque[tuple[http.client.HTTPConnection, int, float]] = deque()
        weakref.finalize(self, _close_all, self._idle)

    def close(self) -> None:
        _close_all(self._idle)

    def exchange(
        self,
        method: str,
        path: str,
        body: bytes | None,
        silence_seconds: float,
        begin: Callable[[], None],
        arriving: Callable[[], None],
    ) -> tuple[int, bytes]:
        """Returns a reply's status and body. The request must be safe to repeat.

        begin is called before the request is written, and arriving for each part of the reply. That may take
        any time, as long as it keeps coming.
        """

        def exchange_on(connection: http.client.HTTPConnection) -> tuple[int, bytes]:
            try:
                if connection.sock is None:
                    connection.connect()
                begin()
                connection.sock.settimeout(silence_seconds)
                connection.request(method, self.url.path.rstrip("/") + path, body, self._headers)
                connection.response_class = _FinalResponse
                response = connection.getresponse()
                reply = response.status, _read(response, arriving)
            except BaseException:
                connection.close()  # or the next request could be given this one's reply
                raise
            if not response.will_close:
                self._idle.append((connection, os.getpid(), time.monotonic()))
            return reply

        if idle := self._take():
            try:
                return exchange_on(idle)
            except TimeoutError:
                raise
            except (OSError, http.client.HTTPException):
                self.close()  # the node has most likely restarted, which ended the others too
        # http.client follows no redirect and uses no proxy, so the token goes to the configured nodes only.
        if self.url.scheme == "http":
            return exchange_on(http.client.HTTPConnection(self.url.netloc, timeout=_CONNECT_SECONDS))
        return exchange_on(
            http.client.HTTPSConnection(self.url.netloc, timeout=_CONNECT_SECONDS, context=self._tls)
        )

    def _take(self) -> http.client.HTTPConnection | None:
        """Returns the connection that was used last. A forked process must not share its parent's."""
        while True:
            try:
                connection, process, last_use = self._idle.pop()
            except IndexError:
                return None
            if process == os.getpid() and time.monotonic() - last_use < _IDLE_SECONDS:
                return connection
            connection.close()


def _read(response: http.client.HTTPResponse, arriving: Callable[[], None]) -> bytes:
    parts = []
    while part := response.read(_PART_BYTES):
        arriving()
        parts.append(part)
    if response.length:  # which reading in parts doesn't check
        raise http.client.IncompleteRead(b"", response.length)
    return b"".join(parts)


def _close_all(idle: deque[tuple[http.client.HTTPConnection, int, float]]) -> None:
    while True:
        try:
            idle.pop()[0].close()
        except IndexError:
            return
