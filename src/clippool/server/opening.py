"""The node's client port: the SDK's stream if a connection opens with its upgrade, else plain HTTP."""

import asyncio
import re
import ssl
from collections.abc import Callable
from dataclasses import dataclass
from typing import cast

from clippool.model.errors import ClippoolError, Forbidden
from clippool.reducer.process import Reducer
from clippool.server.auth import credential_in
from clippool.server.descriptors import CLIENT_SHARE, is_past
from clippool.server.polling import Poller, receiver_of
from clippool.server.posts import MAX_HEAD_BYTES, Posts, in_http, plain_head
from clippool.server.routing import Router, problem
from clippool.server.stream import Stream
from clippool.wire.stream import FORMAT_HEADER, REQUEST_LINE, SWITCHED

OPENING_TIMEOUT_S = 30
MAX_OPENING_BYTES = 16 * 1024
_UPGRADE = re.compile(rb"\r\nupgrade: *clippool\.1\b", re.IGNORECASE)  # a proxy may have dropped this header
_AUTHORIZATION = re.compile(rb"\r\nauthorization:([^\r]*)", re.IGNORECASE)


@dataclass(frozen=True)
class ClientPort:
    """Call it for each new connection's protocol."""

    reducer: Reducer
    router: Router
    http: Callable[[], asyncio.Protocol]
    poller: Poller
    tls: ssl.SSLContext | None

    def __call__(self) -> asyncio.Protocol:
        return _Opening(self)


class _Opening(asyncio.Protocol):
    """Reads just enough to choose the protocol, and hands the connection over.

    It starts TLS itself, since the poller needs the transport below that.
    """

    def __init__(self, port: ClientPort) -> None:
        self._port, self._data, self._early = port, b"", b""
        self._transport: asyncio.Transport | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._socket = cast(asyncio.Transport, transport)
        loop = asyncio.get_running_loop()
        self._timer = loop.call_later(OPENING_TIMEOUT_S, self._socket.abort)
        if is_past(CLIENT_SHARE, transport):
            self._port.router.arriving.dropped += 1
            self._socket.abort()
        elif self._port.tls:
            self._handshake = asyncio.create_task(self._start_tls(self._port.tls))
            loop.call_soon(loop.call_soon, self._pass_on_early)  # once TLS has begun, and before it reads
        else:
            self._transport = self._socket

    def connection_lost(self, exc: Exception | None) -> None:
        self._timer.cancel()

    async def _start_tls(self, tls: ssl.SSLContext) -> None:
        try:
            self._transport = await asyncio.get_running_loop().start_tls(
                self._socket, self, tls, server_side=True
            )
        except (OSError, RuntimeError):  # the latter if the socket has closed already
            self._timer.cancel()
            self._socket.abort()
        if self._data:
            self.data_received(b"")

    def _pass_on_early(self) -> None:
        """Give TLS the bytes that came before it began, since uvloop reads a new connection at once."""
        if len(self._early) > MAX_OPENING_BYTES:
            self._socket.abort()
        elif self._early and not self._socket.is_closing():
            receiver_of(self._socket.get_protocol())(self._early)

    def data_received(self, data: bytes) -> None:
        if self._port.tls and self._socket.get_protocol() is self:
            self._early += data
            return
        self._data += data
        if not (transport := self._transport) or transport.is_closing():
            return
        port = self._port
        head, ended, rest = self._data.partition(b"\r\n\r\n")
        if not ended and len(head) < MAX_OPENING_BYTES and head[:1].isupper():
            return
        if ended and len(head) < MAX_HEAD_BYTES and plain_head(head):
            posts = Posts(port.reducer.ingest, port.router, port.http, port.poller, self._socket)
            self._hand_over(transport, posts, self._data)
            return
        if not ended or not head.startswith(REQUEST_LINE) or not _UPGRADE.search(head):
            self._hand_over(transport, port.http(), self._data)
            return
        header = _AUTHORIZATION.search(head)
        credential = credential_in(header[1].decode("latin-1") if header else "")
        try:
            # 403, since that SDK retries any other error.
            if FORMAT_HEADER[0].lower().encode() not in head.lower():
                raise Forbidden("this cluster no longer serves the SDK of release 0.3: upgrade clippool")
            port.router.auth.require(credential, ("read", "submit", "report"))
        except ClippoolError as error:
            transport.write(in_http(problem(error)).replace(b"\r\n", b"\r\nConnection: close\r\n", 1))
            transport.close()
        else:
            transport.write(SWITCHED)
            stream = Stream(port.reducer, port.router, credential, port.poller, self._socket)
            self._hand_over(transport, stream, rest)

    def _hand_over(self, transport: asyncio.Transport, protocol: asyncio.Protocol, data: bytes) -> None:
        self._timer.cancel()
        transport.set_protocol(protocol)
        protocol.connection_made(transport)
        if data:
            protocol.data_received(data)
