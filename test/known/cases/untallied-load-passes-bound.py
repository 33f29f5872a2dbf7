#!/usr/bin/env python3
"""A loader that sends no tallies can drop half of a file. Here a proxy takes them out of the commit."""

import json
import threading
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from lab import Cluster, verdict, write

DAY = "2020-12-01"
c = Cluster(nodes=1, replicas=1)
c.create("visits", {"dose": {"type": "integer", "min": 0, "max": 1}})


class Proxy(BaseHTTPRequestHandler):
    def relay(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.path.endswith("/commit"):
            body = json.dumps({"id_form": json.loads(body)["id_form"]}).encode()
        del self.headers["Content-Length"]
        node = HTTPConnection(c.nodes[0]["url"].removeprefix("http://"))
        node.request(self.command, self.path, body, dict(self.headers))
        reply = node.getresponse()
        self.send_response_only(reply.status)
        self.send_header("Content-Type", "application/json")
        self.end_headers()
        self.wfile.write(reply.read())

    do_GET = do_PUT = do_POST = relay


proxy = ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
threading.Thread(target=proxy.serve_forever, daemon=True).start()
file = write(
    "v.csv", "patient_id,visit_date,dose\n" + "".join(f"{n // 2},{DAY},{n % 2}\n" for n in range(600))
)
url = f"http://127.0.0.1:{proxy.server_port}"
load = c.cli("load", "visits", file, "--from", DAY, "--to", DAY, "--url", url, check=False)
verdict(load.returncode != 0, f"of 600 rows: {(load.stdout or load.stderr).splitlines()[0]}")
