"""With 0.6 s of delay each way on every link, and nothing lost, a shard gets no new leader.

The nodes reach each other through proxies, and the shard's leader is restarted. A job is then sent
for a minute. The control has 0.25 s.
"""

# known: racy
# known: slow

import asyncio
import contextlib
import itertools
import re
import socket
import threading
import time

from lab import CONTROL, PORT, Cluster, verdict
from steps import charged, folder, healthy, members, problems, spend, visits

NODES = range(3)
delay = 0.0
loop = asyncio.new_event_loop()
threading.Thread(target=loop.run_forever, daemon=True).start()


async def carry(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
    def deliver(data: bytes) -> None:
        if not sink.is_closing():
            sink.write(data)

    with contextlib.suppress(OSError):
        while data := await source.read(65536):
            loop.call_later(delay, deliver, data)
    loop.call_later(delay + 0.001, sink.close)


def proxy(port: int, target: int) -> None:
    async def connect(from_caller: asyncio.StreamReader, to_caller: asyncio.StreamWriter) -> None:
        try:
            from_target, to_target = await asyncio.open_connection("127.0.0.1", target)
        except OSError:
            to_caller.close()
            return
        await asyncio.gather(carry(from_caller, to_target), carry(from_target, to_caller))

    server = asyncio.start_server(connect, sock=socket.create_server(("127.0.0.1", port)))
    asyncio.run_coroutine_threadsafe(server, loop).result()


cluster = Cluster()
visits(cluster)
ann = cluster.user("ann")
settings = [folder(cluster, node, "config") / "node.yaml" for node in NODES]
ports = itertools.count(PORT + 2 * len(NODES))
for node in NODES:
    cluster.kill(node)
    text = settings[node].read_text() + "peers:\n"
    for peer in set(NODES) - {node}:
        port = next(ports)
        proxy(port, int(re.findall(r"peer_listen: \S+:(\d+)", settings[peer].read_text())[0]))
        text += f"  {peer + 1}: 127.0.0.1:{port}\n"
    settings[node].write_text(text)
for node in NODES:
    cluster.start(node)
leader = members(healthy(cluster)["shards"][0])[0]

delay = 0.25 if CONTROL else 0.6
time.sleep(2)
cluster.kill(leader)
cluster.start(leader)
reply = spend(cluster, ann, "fits", node=(leader + 1) % len(NODES), seconds=60)
verdict(
    charged(reply) == 1,
    f"every node runs, the job ends with {reply[0]}, and the status says: {problems(cluster) or 'healthy'}",
)
