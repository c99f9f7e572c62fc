"""The node's end of a worker's connection, as `wire.gate` describes it."""

import asyncio
import secrets
import time
from contextlib import suppress
from typing import NamedTuple, TypeVar, cast

import msgspec

from clippool.dispatch.gate import Gate, Link, Stamp
from clippool.model.errors import ClippoolError, Malformed, TooLarge, Unavailable
from clippool.model.tokens import Caller
from clippool.server.auth import token_id
from clippool.server.polling import READ_BYTES, Poller
from clippool.server.routing import Router, problem
from clippool.wire.frames import LENGTH, Framed
from clippool.wire.gate import HEAD, MAX_CHANNELS, MAX_PACKET_BYTES, Kind, packet
from clippool.wire.parity import Asker, Group, Piece, Ticket
from clippool.wire.sockets import address_of
from clippool.wire.work import Mailbox, TaskName

T = TypeVar("T")

# A connection that sends faster than this is read more slowly. Each packet counts as if it were larger.
BYTES_PER_S, PACKET_BYTES, BURST_S = 16 * 2**20, 16 * 2**10, 1.0
MAX_UNREAD_BYTES = 64 * 2**20
PONG_GAP_S = 0.2  # while a long packet arrives
LINGER_S = 2.0  # for a refused worker to read why


class FleetPort:
    """What all of a reducer's connections from workers share."""

    def __init__(self, gate: Gate, router: Router) -> None:
        self.gate, self.router = gate, router
        gate.sockets = self.poller = Poller()

    def admit(self, credential: bytes) -> Caller:
        """Asked again at each read, since the token may have been revoked."""
        caller = self.router.auth.require(credential, "report")
        if self.router.is_closing:
            raise Unavailable("this node is stopping")
        return caller

    def check_fit(self) -> None:
        if self.gate.is_cut_off:
            raise Unavailable("this reducer cannot reach the others")


class _Channel(NamedTuple):
    connection: "FleetConnection"
    number: int

    def answer(self, answer: bytes) -> None:
        self.connection.write(packet(Kind.ANSWER, self.number, answer))

    def reset(self) -> None:
        self.connection.write(packet(Kind.RESET, self.number))

    def refuse(self, error: ClippoolError) -> None:
        self.connection.refuse(error)

    def take_peers(self, peers: list[Mailbox]) -> None:
        self.connection.write(packet(Kind.GROUP, self.number, self.connection.group_of(peers)))

    def hang_up(self) -> None:
        self.connection.transport.abort()

    def read_at_once(self, is_wanted: bool) -> None:
        self.connection.read_at_once(self.number, is_wanted)


class FleetConnection(Framed):
    max_frame_bytes = 2**32  # `data_received` checks the real limit, so that it can say why it refuses

    def __init__(
        self,
        port: FleetPort,
        credential: bytes,
        caller: Caller,
        socket: asyncio.Transport,
        *,
        is_polled: bool = True,
    ) -> None:
        """`socket` is the transport below any TLS."""
        super().__init__()
        self._port, self._router, self._credential, self._socket = port, port.router, credential, socket
        self._stamp = _stamp_of(caller)
        self._loop, self._is_polled = asyncio.get_running_loop(), is_polled
        self._links: list[Link] = []  # by channel
        self._urgent: set[int] = set()  # channels, for which it stays out of the poller
        self._paid_until = self._ponged_at = 0.0
        self._unread_bytes: int | None = None  # written since the worker fell behind
        self._is_throttled = self._is_refused = False

    def connection_lost(self, exc: Exception | None) -> None:
        self._stop_serving()
        self._router.unread.release(self._abort)

    def _stop_serving(self) -> None:
        self._is_refused = True
        self._port.poller.remove(self._socket)
        self._router.arriving.release(self._abort)
        self._parts.clear()
        while self._links:
            self._port.gate.close(self._links.pop())

    def _abort(self) -> None:
        self.transport.abort()
        self.connection_lost(None)

    def refuse(self, error: ClippoolError) -> None:
        """The worker hangs up. If this end did, what the worker sends meanwhile could erase the refusal."""
        if not self._is_refused:
            self._router.note_refused(error, "fleet", self._credential, address_of(self._socket))
            self.write(packet(Kind.REFUSED, 0, cast(bytes, problem(error).body)))
            self._stop_serving()
            self._loop.call_later(LINGER_S, self._abort)

    # Reading

    def data_received(self, data: bytes) -> None:
        if self._is_refused:
            return
        had_part, now = self.partial_bytes, time.monotonic()
        self._paid_until = max(self._paid_until, now - BURST_S) + len(data) / BYTES_PER_S
        try:
            self._port.admit(self._credential)
            if not had_part and int.from_bytes(data[:4], "little") == len(data) - 4:  # nearly always
                self.frame_received(data[4:])
            else:
                super().data_received(data)
                self._note_partial(now)
        except ClippoolError as error:
            self.refuse(error)
            return
        if self._paid_until > now:
            self._throttle(self._paid_until - now)
        elif (
            self._is_polled
            and len(data) < READ_BYTES
            and not (self.partial_bytes or self._is_throttled or self._urgent)
        ):
            self._port.poller.add(self._socket)

    def read_at_once(self, channel: int, is_wanted: bool) -> None:
        if is_wanted:
            self._urgent.add(channel)
            self._port.poller.remove(self._socket)
        else:
            self._urgent.discard(channel)

    def _note_partial(self, now: float) -> None:
        if self.partial_bytes:
            _check_size(self.partial_bytes + self._lacking - LENGTH.size)
            if now > self._ponged_at + PONG_GAP_S:
                self._ponged_at = now
                self.write(packet(Kind.PONG))
        if not self._is_refused:
            self._router.arriving.hold(self._abort, self.partial_bytes)

    def _throttle(self, for_s: float) -> None:
        if not (self._is_throttled or self._socket.is_closing()):
            self._is_throttled = True
            self._port.poller.remove(self._socket)
            self._socket.pause_reading()
            self._loop.call_later(for_s, self._read_on)

    def _read_on(self) -> None:
        self._is_throttled = False
        if not self._socket.is_closing():
            self._socket.resume_reading()

    def frame_received(self, frame: bytes | memoryview) -> None:
        self._paid_until += PACKET_BYTES / BYTES_PER_S
        _check_size(len(frame))
        kind, channel = HEAD.unpack_from(frame) if len(frame) >= HEAD.size else (0, 0)
        if self._is_refused:
            return
        if kind == Kind.FRAME and channel < len(self._links):
            self._port.gate.take(self._links[channel], bytes(frame[HEAD.size :]))
        elif kind == Kind.OPEN and channel == len(self._links) < MAX_CHANNELS:
            task = _task_in(bytes(frame[HEAD.size :]))
            self._links.append(self._port.gate.open(task, self._stamp, _Channel(self, channel)))
        elif kind == Kind.ASK_PEERS and channel < len(self._links):
            self._port.gate.ask_peers(self._links[channel], _read(frame, Asker))
        elif kind == Kind.PIECE and channel < len(self._links):
            self._carry(self._links[channel], _read(frame, Piece))
        elif kind == Kind.PING:
            self._port.check_fit()
            self.write(packet(Kind.PONG))
        else:
            raise Malformed(f"a packet of kind {kind} cannot come on channel {channel}")

    # Parity

    def group_of(self, peers: list[Mailbox]) -> bytes:
        ticket = Ticket(self._stamp.token_id, secrets.token_hex(16))
        key = self._router.auth.parity_key(self._credential, ticket.nonce)
        return msgspec.msgpack.encode(Group(ticket, key, peers))

    def _carry(self, link: Link, piece: Piece) -> None:
        """It counts only while its own worker's token works. The peer that brought it is not to blame."""
        auth = self._router.auth
        credential = auth.credential_of(piece.ticket.token_id)
        with suppress(ClippoolError):
            stamp = _stamp_of(self._port.admit(credential))
            self._port.gate.carry(link.task, stamp, auth.parity_key(credential, piece.ticket.nonce), piece)

    # Writing

    def write(self, data: bytes) -> None:
        if self._is_refused or self._socket.is_closing():
            return
        self.transport.write(data)
        if self._unread_bytes is not None:
            self._unread_bytes += len(data)
            self._router.unread.hold(self._abort, self._unread_bytes)
            if self._unread_bytes > MAX_UNREAD_BYTES:
                self._abort()

    def pause_writing(self) -> None:
        self._unread_bytes = 0

    def resume_writing(self) -> None:
        self._unread_bytes = None
        self._router.unread.release(self._abort)


def _stamp_of(caller: Caller) -> Stamp:
    return Stamp(caller.team, caller.stamp, token_id(caller.sha256))


def _read(frame: bytes | memoryview, kind: type[T]) -> T:
    try:
        return msgspec.msgpack.decode(frame[HEAD.size :], type=kind)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise Malformed(f"a packet of parity is not valid: {error}") from None


def _check_size(size: int) -> None:
    if size > MAX_PACKET_BYTES:
        raise TooLarge(f"a worker's packet may have at most {MAX_PACKET_BYTES:,} bytes")


def _task_in(body: bytes) -> str:
    try:
        return str(msgspec.convert(body.decode(), TaskName))
    except (UnicodeDecodeError, msgspec.ValidationError) as error:
        raise Malformed(f"a task's name is not valid: {error}") from None
