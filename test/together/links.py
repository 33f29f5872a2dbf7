"""A proxy for each link, in a process of its own. A link that is cut holds its bytes back, as TCP does."""

import asyncio
import contextlib
import multiprocessing
import socket

Link = tuple[int, int]
STORES = (-1, -2, -3)  # the far ends of a node's links to the vault's stores


class Links:
    def __init__(self, targets: dict[Link, int]) -> None:
        """Targets has the port on loopback that each link leads to."""
        self._index = {link: index for index, link in enumerate(targets)}
        self._cut = multiprocessing.RawArray("b", len(targets))
        listeners = [socket.create_server(("127.0.0.1", 0), backlog=1024) for _ in targets]
        self.ports = {link: listeners[index].getsockname()[1] for link, index in self._index.items()}
        self._process = multiprocessing.get_context("fork").Process(
            target=lambda: asyncio.run(self._serve(listeners, list(targets.values()))), daemon=True
        )
        self._process.start()
        for listener in listeners:
            listener.close()

    def cut(self, links: list[Link], cut: bool = True) -> None:
        for link in links:
            self._cut[self._index[link]] = cut

    def close(self) -> None:
        self._process.kill()

    async def _serve(self, listeners: list[socket.socket], ports: list[int]) -> None:
        for index, (listener, port) in enumerate(zip(listeners, ports, strict=True)):
            await asyncio.start_server(
                lambda *near, index=index, port=port: self._join(index, port, *near), sock=listener
            )
        await asyncio.Event().wait()

    async def _whole(self, index: int) -> None:
        while self._cut[index]:
            await asyncio.sleep(0.05)

    async def _join(self, index, port, near_reader, near_writer) -> None:
        with contextlib.closing(near_writer), contextlib.suppress(OSError):
            await self._whole(index)
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
            await asyncio.gather(
                self._copy(index, near_reader, far_writer), self._copy(index, far_reader, near_writer)
            )

    async def _copy(self, index, reader, writer) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(1 << 18):
                await self._whole(index)
                writer.write(data)
                await writer.drain()
