"""A cluster with options, and a quick sender of jobs."""

import asyncio
import collections
import json
import os
import re
import time
from pathlib import Path

import lab


class Cluster(lab.Cluster):
    """`ration up` with further flags. `settings` go into each node's node.yaml, for which the nodes
    restart."""

    def __init__(self, nodes=3, shards=1, replicas=3, flags=(), settings=None, port=lab.PORT, name="cluster"):
        super().__init__(nodes, shards, min(nodes, replicas), port, name, lab.BIN, flags)
        if settings:
            for node in range(nodes):
                path = self.dir / f"config/node{node + 1}/node.yaml"
                kept = [line for line in path.read_text().splitlines() if line.split(":")[0] not in settings]
                path.write_text(
                    "\n".join([*kept, *(f"{key}: {value}" for key, value in settings.items()), ""])
                )
            self.restart(*range(nodes))

    def restart(self, *nodes, wait=True):
        for node in nodes:
            self.kill(node)
        for node in nodes:
            self.start(node)
        if wait:
            self.cli("status", "--wait", "2m")

    def status(self):
        return json.loads(self.cli("status", "--json", check=False).stdout or "{}")

    def memory(self, node, field="VmRSS"):
        """In MB, or 0 if the node is gone."""
        try:
            return (
                int(
                    re.search(
                        rf"{field}:\s*(\d+)", Path(f"/proc/{self.nodes[node]['pid']}/status").read_text()
                    )[1]
                )
                // 1024
            )
        except (OSError, TypeError):
            return 0

    def cpu(self, node):
        fields = Path(f"/proc/{self.nodes[node]['pid']}/stat").read_text().split()
        return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")

    def metric(self, node, name):
        text = self.http("GET", "/metrics", node=node, timeout=10)[1]
        found = (
            re.findall(rf"(?m)^{re.escape(name)}(?:\{{.*\}})? (\S+)$", text) if isinstance(text, str) else []
        )
        return sum(map(float, found))

    def logs(self):
        return "".join(
            path.read_text(errors="replace")
            for path in [*self.dir.glob("logs/*"), *lab.TMP.glob("restarted*.log")]
        )


def send(urls, requests, connections=64, seconds=600, keep=None):
    """Sends each (method, path, token, body) once, and counts the statuses. keep(request, status, body,
    seconds) sees each reply."""
    counts, requests, deadline = collections.Counter(), iter(requests), time.time() + seconds

    async def one(url):
        host, port = url.removeprefix("http://").split(":")
        writer = None
        for request in requests:
            method, path, token, body = request
            data, began = b"" if body is None else json.dumps(body).encode(), time.time()
            try:
                if writer is None:
                    reader, writer = await asyncio.open_connection(host, int(port))
                writer.write(
                    f"{method} {path} HTTP/1.1\r\nHost: {host}:{port}\r\nAuthorization: Bearer {token}\r\n"
                    f"Content-Type: application/json\r\nContent-Length: {len(data)}\r\n\r\n".encode()
                    + data
                )
                head = await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), 150)
                status, length = int(head[9:12]), re.search(rb"(?i)content-length: (\d+)", head)
                reply = await reader.readexactly(int(length[1])) if length else b""
                while not length and status != 204:
                    size = int(await reader.readline(), 16)
                    reply += (await reader.readexactly(size + 2))[:-2]
                    if size == 0:
                        break
                if b"onnection: close" in head:
                    writer.close()
                    writer = None
            except (TimeoutError, OSError, EOFError, ValueError):
                status, reply, writer = 0, b"", None
                await asyncio.sleep(0.1)
            counts[status] += 1
            if keep:
                keep(request, status, reply, time.time() - began)
            if time.time() > deadline:
                break
        if writer:
            writer.close()

    async def everything():
        await asyncio.gather(*(one(urls[i % len(urls)]) for i in range(connections)))

    asyncio.run(everything())
    return counts
