"""Steps that the cases about the vault share."""

import datetime
import hashlib
import hmac
import http.client
import http.server
import os
import re
import subprocess
import threading
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

from lab import PORT, TMP, Cluster, spawn
from steps import healthy, until

VAULT, AWAY = TMP / "vault", TMP / "away"


def attach(cluster: Cluster, allowance: Any = "default", url: str = VAULT.as_uri()) -> None:
    cluster.cli("vault", "attach", url, "--dir", cluster.dir, "--allowance", allowance)
    healthy(cluster)


def run(
    cluster: Cluster, *args: Any, token: str = "", timeout: float = 200
) -> subprocess.CompletedProcess[str]:
    """The command with just these words, which may fail."""
    words = [cluster.binary, *map(str, args)]
    return subprocess.run(words, capture_output=True, text=True, env=cluster.env(token), timeout=timeout)


class MinIO:
    """A server on loopback, with an empty bucket. Start it before the cluster, which inherits its keys."""

    KEY, SECRET = "case-access-key", "case-secret-key"

    def __init__(self, port: int = PORT + 90) -> None:
        self.host = f"127.0.0.1:{port}"
        self.url = f"s3://vault/ration?endpoint=http://{self.host}&region=us-east-1"
        os.environ.pop("AWS_SESSION_TOKEN", None)
        os.environ.update(
            MINIO_UPDATE="off", MINIO_BROWSER="off", MINIO_CALLHOME_ENABLE="off", MINIO_ROOT_USER=self.KEY,
            MINIO_ROOT_PASSWORD=self.SECRET, AWS_ACCESS_KEY_ID=self.KEY, AWS_SECRET_ACCESS_KEY=self.SECRET,
        )  # fmt: skip
        self.process = spawn(
            [
                "minio",
                "server",
                "--quiet",
                "--address",
                self.host,
                "--certs-dir",
                TMP / "certs",
                TMP / "minio",
            ],
            "minio.log",
        )
        assert until(lambda: self.call("PUT")[0] == 200), Path(TMP / "minio.log").read_text()

    def call(self, method: str, key: str = "", query: str = "") -> tuple[int, str]:
        now = datetime.datetime.now(datetime.UTC).strftime("%Y%m%dT%H%M%SZ")
        path, empty = urllib.parse.quote("/vault" + (key and "/" + key)), hashlib.sha256().hexdigest()
        headers = {"host": self.host, "x-amz-content-sha256": empty, "x-amz-date": now}
        request = "\n".join(
            [method, path, query, *(f"{k}:{v}" for k, v in headers.items()), "", ";".join(headers), empty]
        )
        scope, signature = now[:8] + "/us-east-1/s3/aws4_request", ("AWS4" + self.SECRET).encode()
        for part in [
            *scope.split("/"),
            f"AWS4-HMAC-SHA256\n{now}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}",
        ]:
            signature = hmac.digest(signature, part.encode(), "sha256")
        headers["Authorization"] = (
            f"AWS4-HMAC-SHA256 Credential={self.KEY}/{scope}, SignedHeaders={';'.join(headers)}, "
            f"Signature={signature.hex()}"
        )
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            reply = opener.open(
                urllib.request.Request(f"http://{self.host}{path}?{query}", method=method, headers=headers),
                timeout=10,
            )
            return reply.status, reply.read().decode()
        except OSError as error:
            return getattr(error, "code", 0), ""

    def keys(self) -> list[str]:
        return re.findall("<Key>(.*?)</Key>", self.call("GET", query="list-type=2")[1])

    def proxy(self, passes: Callable[[str, str, int], bool], port: int = PORT + 91) -> str:
        """The vault's URL through a proxy, which asks passes(method, path, size) of each request, and else
        replies 503."""
        host = self.host

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def do_GET(self) -> None:
                sent = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                status, headers, body = (
                    503,
                    [],
                    b"<Error><Code>SlowDown</Code><Message>Please try again.</Message></Error>",
                )
                if passes(self.command, self.path, len(sent)):
                    connection = http.client.HTTPConnection(host, timeout=30)
                    connection.request(self.command, self.path, sent, dict(self.headers))
                    reply = connection.getresponse()
                    status, headers, body = reply.status, reply.getheaders(), reply.read()
                    connection.close()
                self.send_response_only(status)
                for name, value in {**dict(headers), "Content-Length": str(len(body))}.items():
                    self.send_header(name, value)
                self.end_headers()
                self.wfile.write(body)

            do_PUT = do_DELETE = do_GET

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 256

            def handle_error(self, *_: Any) -> None:
                pass  # a node has been killed, or has given up

        threading.Thread(target=Server(("127.0.0.1", port), Handler).serve_forever, daemon=True).start()
        return self.url.replace(host, f"127.0.0.1:{port}")
