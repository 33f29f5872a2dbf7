"""A proxy for each link, on ports of our own. A cut link holds its bytes back, as TCP does."""

import asyncio
import contextlib
import multiprocessing
import socket
from collections.abc import Iterable
from functools import partial

Link = tuple[int, int]


class Wires:
    """A link (a, b) carries the connections that a makes to b."""

    def __init__(self, targets: dict[Link, int], first_port: int) -> None:
        self._index = {link: index for index, link in enumerate(targets)}
        self._cut = multiprocessing.RawArray("b", len(targets))
        self.ports = {link: first_port + index for link, index in self._index.items()}
        listeners = [socket.create_server(("127.0.0.1", port), backlog=1024) for port in self.ports.values()]
        self._process = multiprocessing.get_context("fork").Process(
            target=lambda: asyncio.run(self._serve(listeners, list(targets.values()))), daemon=True
        )
        self._process.start()
        for listener in listeners:
            listener.close()

    def cut(self, links: Iterable[Link], cut: bool = True) -> None:
        for link in links:
            self._cut[self._index[link]] = cut

    def close(self) -> None:
        self._process.kill()
        self._process.join()

    async def _serve(self, listeners: list[socket.socket], ports: list[int]) -> None:
        for index, (listener, port) in enumerate(zip(listeners, ports, strict=True)):
            await asyncio.start_server(partial(self._join, index, port), sock=listener)
        await asyncio.Event().wait()

    async def _whole(self, index: int) -> None:
        while self._cut[index]:
            await asyncio.sleep(0.05)

    async def _join(
        self, index: int, port: int, up: asyncio.StreamReader, down: asyncio.StreamWriter
    ) -> None:
        with contextlib.closing(down), contextlib.suppress(OSError):
            await self._whole(index)
            reader, writer = await asyncio.open_connection("127.0.0.1", port)
            await asyncio.gather(self._copy(index, up, writer), self._copy(index, reader, down))

    async def _copy(self, index: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(1 << 18):
                await self._whole(index)
                writer.write(data)
                await writer.drain()
