"""Accepts several connections in one turn of a loop that lags.

uvloop accepts one in each turn. With turns of 50 ms, a client behind twenty others would wait for a second.
"""

import asyncio
import socket
from collections.abc import Callable
from contextlib import suppress

from clippool.server.descriptors import STREAM_SHARE, limit
from clippool.wire.sockets import probe_when_idle


class Listener:
    """`per_turn` says how many connections may begin in one turn now."""

    def __init__(self, protocol: Callable[[], asyncio.Protocol], per_turn: Callable[[], int]) -> None:
        self._protocol, self._per_turn, self._loop = protocol, per_turn, asyncio.get_running_loop()
        self._server: asyncio.Server | None = None
        self._opening: set[asyncio.Task[None]] = set()

    async def listen(self, host: str, port: int, backlog: int) -> asyncio.Server:
        self._server = await self._loop.create_server(
            self._on_accept, host, port, reuse_port=True, backlog=backlog
        )
        for listening in self._server.sockets:
            probe_when_idle(listening)
        return self._server

    def _on_accept(self) -> asyncio.Protocol:
        if self._server and (more := self._per_turn() - 1):
            for listening in self._server.sockets:
                with suppress(OSError), listening.dup() as own:  # it raises once none is waiting
                    self._accept(own, more)
        return self._protocol()

    def _accept(self, listening: socket.socket, count: int) -> None:
        listening.setblocking(False)
        for _ in range(count):
            connection, _ = listening.accept()
            self._opening.add(task := self._loop.create_task(self._open(connection)))
            task.add_done_callback(self._opening.discard)
            if 0 <= STREAM_SHARE * limit() <= connection.fileno():  # its protocol must first make room
                return

    async def _open(self, connection: socket.socket) -> None:
        try:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            await self._loop.connect_accepted_socket(self._protocol, connection)
        except OSError:
            connection.close()
