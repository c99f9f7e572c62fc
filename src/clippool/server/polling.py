"""Reads the sockets of clients that send small batches of reports, all together when a batch is due.

Their reports would wait for that batch anyway, and waking for each message costs more than handling it. So
these sockets leave the event loop's watch for a set of their own. Peers and other calls are never held up.
"""

import asyncio
import os
import select
from collections.abc import Callable
from contextlib import suppress

from clippool.reducer.ingest import Reporters
from clippool.server.presence import has_hung_up

READ_BYTES = 16 * 2**10  # a client that sends more at a time goes back to the event loop
# Reports' share of a busy loop's turn, which takes about 5 ms. The kernel goes round the sockets in order.
SOCKETS_PER_TURN = 100


class Poller(Reporters):
    """Writing, closing and errors stay with each socket's transport."""

    def __init__(self) -> None:
        self._loop, self._epoll = asyncio.get_running_loop(), select.epoll()
        self._sockets: dict[int, tuple[asyncio.Transport, Callable[[bytes], None]]] = {}
        self._descriptors: dict[asyncio.Transport, int] = {}
        self._is_paused, self._is_reading = True, False
        self.resume()

    def add(self, transport: asyncio.Transport) -> None:
        """`transport` is the socket's own, below any TLS."""
        if transport not in self._descriptors and not transport.is_closing():
            descriptor = self._descriptors[transport] = transport.get_extra_info("socket").fileno()
            transport.pause_reading()
            self._epoll.register(descriptor, select.EPOLLIN | select.EPOLLRDHUP)
            self._sockets[descriptor] = transport, receiver_of(transport.get_protocol())

    def remove(self, transport: asyncio.Transport) -> None:
        """Give the socket back to the event loop."""
        if (descriptor := self._descriptors.pop(transport, None)) is None:
            return
        if self._sockets[descriptor][0] is transport:  # otherwise it has closed, and its descriptor is reused
            del self._sockets[descriptor]
            with suppress(OSError):
                self._epoll.unregister(descriptor)
        if not transport.is_closing():
            transport.resume_reading()

    def has_hung_up(self, transport: asyncio.Transport) -> bool:
        """For bytes that have just been read. It reads none itself from a client that has."""
        return not self._is_reading and has_hung_up(transport)

    def pause(self) -> None:
        if not self._is_paused:
            self._is_paused = True
            self._loop.remove_reader(self._epoll.fileno())

    def resume(self) -> None:
        if self._is_paused:
            self._is_paused = False
            self._loop.add_reader(self._epoll.fileno(), self.read)

    def read(self) -> None:
        if self._is_reading:
            return
        self._is_reading, sockets = True, self._sockets
        most = max(len(sockets), 1) if self._is_paused else SOCKETS_PER_TURN
        for descriptor, events in self._epoll.poll(0, most):
            if not (entry := sockets.get(descriptor)):
                continue
            transport, receive = entry
            try:
                is_gone = events & select.EPOLLRDHUP or transport.is_closing()
                data = b"" if is_gone else os.read(descriptor, READ_BYTES)
            except BlockingIOError:
                continue
            except OSError:
                data = b""
            try:
                if data:
                    receive(data)
            except Exception as error:  # as a transport would, so that the other sockets are still read
                context = {"message": "a protocol failed on its data", "protocol": transport.get_protocol()}
                self._loop.call_exception_handler(context | {"exception": error})
                transport.abort()
            if not 0 < len(data) < READ_BYTES:
                self.remove(transport)
        self._is_reading = False


def receiver_of(protocol: asyncio.BaseProtocol) -> Callable[[bytes], None]:
    if isinstance(protocol, asyncio.Protocol):
        return protocol.data_received

    def receive(data: bytes) -> None:  # TLS
        protocol.get_buffer(len(data))[: len(data)] = data  # type: ignore[attr-defined]
        protocol.buffer_updated(len(data))  # type: ignore[attr-defined]

    return receive
