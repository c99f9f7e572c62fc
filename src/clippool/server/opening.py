"""The node's client port: plain HTTP, unless a connection opens with the SDK's or a worker's upgrade."""

import asyncio
import logging
import math
import re
import ssl
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import cast

from clippool.model.errors import ClippoolError, Forbidden, Unavailable
from clippool.reducer.process import Reducer
from clippool.server.auth import REPORTERS, credential_in
from clippool.server.descriptors import CLIENT_SHARE, HEALTH_SHARE, Room, is_past, limit
from clippool.server.fleet import FleetConnection, FleetPort
from clippool.server.handshakes import Handshakes
from clippool.server.polling import Poller, receiver_of
from clippool.server.posts import MAX_HEAD_BYTES, Posts, in_http, plain_head
from clippool.server.presence import has_hung_up
from clippool.server.routing import Response, Router, problem
from clippool.server.stream import Stream
from clippool.wire import gate
from clippool.wire.sockets import address_of
from clippool.wire.stream import FORMAT_HEADER, REQUEST_LINE, SWITCHED

OPENING_TIMEOUT_S = 30
EXTRA_TIMEOUT_S = 5  # the whole life of a connection past the clients' share of the files
LOG_GAP_S = 30
OPENING_S, TLS_OPENING_S = 0.0003, 0.002  # roughly the processor time for a new connection
OPENING_SHARE, MAX_PER_TURN, CROWD_PER_TURN = 0.1, 16, 128
MAX_OPENING_BYTES = 16 * 1024
_UPGRADE = re.compile(rb"\r\nupgrade: *clippool\.1\b", re.IGNORECASE)  # a proxy may have dropped this header
_FLEET_UPGRADE = re.compile(rb"\r\nupgrade: *%b\b" % re.escape(gate.PROTOCOL.encode()), re.IGNORECASE)
_AUTHORIZATION = re.compile(rb"\r\nauthorization:([^\r]*)", re.IGNORECASE)
_HEALTH_CHECK = re.compile(rb"(GET|HEAD) (/healthz|/livez|/metrics)[ ?]")

logger = logging.getLogger(__name__)


@dataclass
class ClientPort:
    """Call it for each new connection's protocol."""

    reducer: Reducer
    router: Router
    http: Callable[[], asyncio.Protocol]
    poller: Poller
    tls: ssl.SSLContext | None
    fleet: FleetPort | None = None
    room: Room = field(default_factory=Room)
    handshake_s: float = TLS_OPENING_S  # lately, by the clock. It depends on the host's choice of curve
    _logged_at: float = -math.inf

    def __post_init__(self) -> None:
        self.handshakes = Handshakes(self.openings_per_turn)

    def __call__(self) -> asyncio.Protocol:
        return _Opening(self)

    def openings_per_turn(self) -> int:
        """New connections get a share of a long turn, so that a surge does not shut out those who redial."""
        lag_s = self.reducer.peers.lag_s(self.reducer.name)
        return min(
            1 + int(OPENING_SHARE * lag_s / (self.handshake_s if self.tls else OPENING_S)), MAX_PER_TURN
        )

    def accepts_per_turn(self) -> int:
        """A crowd must wait in `handshakes`, which sees who has left. The kernel's queue does not."""
        return CROWD_PER_TURN if self.handshakes.is_busy else self.openings_per_turn()

    def note_refusal(self) -> Unavailable:
        error = Unavailable(f"this reducer's connections are near its limit of {limit():,} open files")
        self.router.arriving.dropped += 1
        if time.monotonic() > self._logged_at + LOG_GAP_S:
            self._logged_at = time.monotonic()
            logger.warning("refusing new clients: %s", error)
        return error


class _Opening(asyncio.Protocol):
    """Reads just enough to choose the protocol, and hands the connection over.

    It starts TLS itself, since the poller needs the transport below that.
    """

    def __init__(self, port: ClientPort) -> None:
        self._port, self._data, self._early = port, b"", b""
        self._transport: asyncio.Transport | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._socket = cast(asyncio.Transport, transport)
        self._is_extra = is_past(CLIENT_SHARE, transport)
        timeout_s = EXTRA_TIMEOUT_S if self._is_extra else OPENING_TIMEOUT_S
        self._timer = asyncio.get_running_loop().call_later(timeout_s, self._abort)
        if not self._port.tls:
            self._transport = self._socket
        if self._is_extra:
            self._port.room.close_idle_streams()
            self._port.room.add_extra(self._abort)
            if is_past(HEALTH_SHARE, transport):
                self._port.note_refusal()
                self._abort()

    def connection_lost(self, exc: Exception | None) -> None:
        self._timer.cancel()
        self._port.room.extras.pop(self._abort, None)
        self._port.handshakes.end(self._begin_tls)

    def _abort(self) -> None:
        self.connection_lost(None)
        self._socket.abort()

    def _begin_tls(self) -> bool:
        if self._socket.is_closing() or has_hung_up(self._socket) or not self._port.tls:
            return False
        loop = asyncio.get_running_loop()
        self._task = loop.create_task(self._start_tls(self._port.tls))
        loop.call_soon(loop.call_soon, self._pass_on_early)  # once TLS has begun, and before it reads
        return True

    async def _start_tls(self, tls: ssl.SSLContext) -> None:
        try:
            self._transport = await asyncio.get_running_loop().start_tls(
                self._socket, self, tls, server_side=True
            )
        except (OSError, RuntimeError):  # the latter if the socket has closed already
            self._abort()
        self._port.handshakes.end(self._begin_tls)
        if self._data:
            self.data_received(b"")

    def _pass_on_early(self) -> None:
        """Give TLS the bytes that came before it began."""
        early, self._early = self._early, b""
        if not self._socket.is_closing():
            began_at, port = time.monotonic(), self._port
            receiver_of(self._socket.get_protocol())(early)
            port.handshake_s += (max(time.monotonic() - began_at, TLS_OPENING_S) - port.handshake_s) / 8

    def data_received(self, data: bytes) -> None:
        if self._port.tls and self._socket.get_protocol() is self:
            if not self._early:
                address = self._socket.get_extra_info("peername") or ("",)
                self._port.handshakes.add(address[0], self._begin_tls)
            self._early += data
            if len(self._early) > MAX_OPENING_BYTES:
                self._abort()
            return
        self._data += data
        if not (transport := self._transport) or transport.is_closing():
            return
        port = self._port
        head, ended, rest = self._data.partition(b"\r\n\r\n")
        if not ended and len(head) < MAX_OPENING_BYTES and head[:1].isupper():
            return
        if self._is_extra:
            self._transport = None
            transport.pause_reading()
            self._task = asyncio.create_task(self._serve_extra(transport, head))
            return
        if ended and len(head) < MAX_HEAD_BYTES and plain_head(head):
            posts = Posts(port.reducer, port.router, port.http, port.poller, self._socket)
            self._hand_over(transport, posts, self._data)
            return
        if port.fleet and ended and head.startswith(gate.REQUEST_LINE) and _FLEET_UPGRADE.search(head):
            self._open_for_worker(transport, port.fleet, _credential_in(head), rest)
            return
        if not ended or not head.startswith(REQUEST_LINE) or not _UPGRADE.search(head):
            self._hand_over(transport, port.http(), self._data)
            return
        credential = _credential_in(head)
        try:
            # 403, since that SDK retries any other error.
            if FORMAT_HEADER[0].lower().encode() not in head.lower():
                raise Forbidden("this cluster no longer serves the SDK of release 0.3: upgrade clippool")
            port.router.auth.require(credential, ("read", "submit", *REPORTERS))
        except ClippoolError as error:
            port.router.note_refused(error, "stream", credential, address_of(transport))
            transport.write(_as_last(problem(error)))
            transport.close()
        else:
            transport.write(SWITCHED)
            stream = Stream(port.reducer, port.router, credential, port.poller, self._socket, port.room)
            self._hand_over(transport, stream, rest)

    def _open_for_worker(
        self, transport: asyncio.Transport, fleet: FleetPort, credential: bytes, rest: bytes
    ) -> None:
        try:
            caller = fleet.admit(credential)
            fleet.check_fit()
        except ClippoolError as error:
            fleet.router.note_refused(error, "fleet", credential, address_of(transport))
            transport.write(_as_last(problem(error)))
            transport.close()
        else:
            transport.write(gate.SWITCHED)
            self._hand_over(transport, FleetConnection(fleet, credential, caller, self._socket), rest)

    async def _serve_extra(self, transport: asyncio.Transport, head: bytes) -> None:
        """Answer one health check, or refuse any other request, and close."""
        if check := _HEALTH_CHECK.match(head):
            response = await self._port.router.serve(_credential_in(head), "GET", check[2].decode(), b"")
        else:
            response = problem(self._port.note_refusal())
        if not transport.is_closing():
            answer = _as_last(response)
            transport.write(answer[: -len(response.body)] if head.startswith(b"HEAD ") else answer)
            transport.close()

    def _hand_over(self, transport: asyncio.Transport, protocol: asyncio.Protocol, data: bytes) -> None:
        self._timer.cancel()
        transport.set_protocol(protocol)
        protocol.connection_made(transport)
        if data:
            protocol.data_received(data)


def _credential_in(head: bytes) -> bytes:
    header = _AUTHORIZATION.search(head)
    return credential_in(header[1].decode("latin-1") if header else "")


def _as_last(response: Response) -> bytes:
    return in_http(response).replace(b"\r\n", b"\r\nConnection: close\r\n", 1)
