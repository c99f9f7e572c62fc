"""A client's link to one node: opening it, and how long the node has been silent.

A link asks for the stream. A reverse proxy that does not pass the upgrade on gets plain HTTP in its place.
"""

import asyncio
import math
from typing import Protocol

import h11
import msgspec

from clippool.client.errors import error_of
from clippool.client.transport.address import Address
from clippool.client.transport.dial import MIN_PROGRESS_BYTES, Headers, Http, dial, hang_up, unsent_bytes
from clippool.client.transport.leases import Leases
from clippool.client.transport.plain import CLOCK_FIELD, GATEWAY_STATUSES, PlainHttp
from clippool.model import limits
from clippool.model.errors import ClippoolError, Unauthorized, Unavailable
from clippool.wire.frames import LENGTH, Framed, with_length
from clippool.wire.stream import (
    CHECKS_VERSION,
    FORMAT_HEADER,
    VERSION_HEADER,
    Answer,
    Call,
    Check,
    Clear,
    Ping,
    Records,
    Reporting,
    Saved,
    Waiting,
    decode_from_node,
    encode,
)

PING_ID = 0
MAX_UPGRADE_BYTES = 64 * 1024

_UPGRADE = [("Connection", "Upgrade"), ("Upgrade", "clippool.1"), FORMAT_HEADER]
_PING, _CLEAR = Ping(PING_ID), Clear()


def _version_of(header: bytes) -> int:
    return int(header) if header.isdigit() else 1


class _NoNode(Unavailable):
    """Something other than a node has answered."""


class Owner(Protocol):
    leases: Leases

    def link_ready(self, link: "Link") -> None: ...
    def link_answered(self, link: "Link", answer: Saved | Answer) -> None: ...
    def link_checked(self, link: "Link", marks: list[bytes]) -> None: ...
    def link_asked(self, link: "Link", call_id: int) -> bool: ...
    def link_lost(self, link: "Link", error: ClippoolError) -> None: ...


class _Stream(Framed):
    max_frame_bytes = 2**30  # the counted reports of the largest job
    max_hold_s = limits.MAX_WAIT_S
    min_ping_gap_s = 0

    def __init__(self, link: "Link", transport: asyncio.Transport, version: int) -> None:
        """A node of an earlier `version` hangs up at a message that it cannot read."""
        super().__init__()
        self._link, self._may_announce = link, version >= CHECKS_VERSION
        self.sent_bytes = 0
        self._held: list[bytes] | None = None  # frames that follow a write in this turn of the loop
        self.connection_made(transport)
        transport.set_protocol(self)

    def announce(self, is_new: bool) -> bool:
        if self._may_announce:
            self.send(Reporting(is_new))
        return self._may_announce

    def send(self, message: Records | Call | Ping | Reporting | Clear | Waiting) -> None:
        """A TLS transport notices a dead peer only in a later turn, and logs each write until then."""
        frame = encode(message)
        self.sent_bytes += LENGTH.size + len(frame)
        if self._held is not None:
            self._held.append(with_length(frame))
            return
        self.send_frame(frame)
        if self._link.address.tls:
            self._held = []
            asyncio.get_running_loop().call_soon(self._send_held)

    def _send_held(self) -> None:
        held, self._held = self._held, None
        if held and not self.transport.is_closing():
            self.transport.write(b"".join(held))

    def close(self) -> None:
        hang_up(self.transport)

    def data_received(self, data: bytes) -> None:
        self._link.heard = True
        super().data_received(data)

    def frame_received(self, frame: memoryview) -> None:
        try:
            answer = decode_from_node(frame)
        except msgspec.DecodeError as error:
            self._link.drop(f"sent a frame that this client cannot read: {error}")
        else:
            if isinstance(answer, Check):
                self._link.checked(answer.marks)
            elif isinstance(answer, Waiting):
                if self._link.is_waiting_for(answer.id):
                    self.send(answer)
            else:
                self._link.answered(answer)

    def connection_lost(self, exc: Exception | None) -> None:
        self._link.drop("closed the connection")


Transport = _Stream | PlainHttp


class Link:
    """Starts to connect when it is made. Times are on the owner's clock."""

    def __init__(self, owner: Owner, address: Address, now: float) -> None:
        self.address = address
        self.transport: Transport | None = None  # None until the link is ready, and once it is lost
        self.reached = False  # a clippool node has answered, if only to say that it cannot serve
        self.unfit: ClippoolError | None = None  # the node's answer to the last ping, if that was an error
        self.stranded: dict[int, str] = {}  # the targets of submits that were given up on, by their ids
        self.heard = False  # a byte has come since `silent_s` last looked
        self.is_announced = False
        self.pinged_at = -math.inf
        self._owner: Owner | None = owner
        self._leases = owner.leases
        self._pinging = False
        self._quiet_since = now
        self._unsent_bytes, self._looked_at = 0, now
        self._opening = asyncio.get_running_loop().create_task(self._open())

    def ping(self, now: float) -> None:
        if self._pinging:
            return
        self._pinging, self.pinged_at = True, now
        if self.transport:
            self.heard, self._quiet_since, self._unsent_bytes = False, now, 0
            self.transport.send(_PING)

    def silent_s(self, now: float) -> float:
        """How long the node has sent nothing while an upgrade or a ping awaits its answer.

        A ping that waits behind an upload is not late while that moves on, as over a slow line.
        """
        if self._pinging and now > self._looked_at and self.transport:
            self._looked_at = now
            if isinstance(self.transport, _Stream):
                before, self._unsent_bytes = self._unsent_bytes, unsent_bytes(self.transport.transport)
                self.heard |= self._unsent_bytes < before - MIN_PROGRESS_BYTES
            else:
                self.heard |= self.transport.is_uploading(now)
        if self.heard:
            self.heard, self._quiet_since = False, now
        return now - self._quiet_since if self._pinging or not self.transport else 0

    @property
    def sent_bytes(self) -> int:
        return self.transport.sent_bytes if isinstance(self.transport, _Stream) else 0

    def has_delivered(self, sent_bytes: int) -> bool:
        """Whether the node's machine has that much of the stream, as far as this system tells.

        Plain HTTP never says so, since it may yet send another copy.
        """
        stream = self.transport
        return (
            isinstance(stream, _Stream) and unsent_bytes(stream.transport) <= stream.sent_bytes - sent_bytes
        )

    def announce(self, is_new: bool) -> bool:
        """Tell the node that this client answers checks. False if the node cannot send any."""
        self.is_announced = isinstance(self.transport, _Stream) and self.transport.announce(is_new)
        return self.is_announced

    def checked(self, marks: list[bytes]) -> None:
        if self._owner is not None:
            self._owner.link_checked(self, marks)

    def is_waiting_for(self, call_id: int) -> bool:
        return self._owner is not None and self._owner.link_asked(self, call_id)

    def clear(self) -> None:
        if isinstance(self.transport, _Stream):
            self.transport.send(_CLEAR)

    def answered(self, answer: Saved | Answer) -> None:
        self.heard = True
        if answer.id == PING_ID and isinstance(answer, Answer):
            self._pinging = False
            self.unfit = None if answer.status == 200 else error_of(answer)
        if self._owner is not None:
            self._owner.link_answered(self, answer)

    def close(self, error: ClippoolError) -> None:
        owner, transport, self._owner, self.transport = self._owner, self.transport, None, None
        if owner is None:
            return
        self._opening.cancel()
        if transport:
            transport.close()
        owner.link_lost(self, error)

    def leave(self) -> None:
        """Hang up, once its event loop has ended. The owner is not told."""
        transport, self._owner, self.transport = self.transport, None, None
        if isinstance(transport, _Stream):  # the other kind's requests ended with their tasks
            transport.close()

    def drop(self, reason: str) -> None:
        self.close(Unavailable(f"{self.address.url} {reason}"))

    async def _open(self) -> None:
        try:
            try:
                self.transport = await self._ask_for_stream(_UPGRADE)
            except _NoNode:  # a proxy may have refused the upgrade itself
                self.transport = await self._ask_for_stream([FORMAT_HEADER])
        except ClippoolError as error:
            self.close(Unavailable(str(error)) if isinstance(error, _NoNode) else error)
            return
        self.reached = self.heard = True
        if self._pinging:
            self.transport.send(_PING)
        if self._owner is not None:
            self._owner.link_ready(self)

    async def _ask_for_stream(self, upgrade: Headers) -> Transport:
        http, transport = await dial(self.address), None
        try:
            transport = await self._upgrade(http, upgrade)
            return transport
        finally:
            if not isinstance(transport, _Stream):
                http.transport.abort()

    async def _upgrade(self, http: Http, upgrade: Headers) -> Transport:
        url, headers = self.address.url, [*self.address.headers, *upgrade]
        path = f"{self.address.prefix}/v1/stream"
        try:
            status, fields, body = await http.exchange("GET", path, headers, b"", MAX_UPGRADE_BYTES)
            if status == 101 and http.transport.is_closing():
                raise ConnectionResetError
        except OSError:
            hint = "" if self.address.tls else " (does it need https?)"
            raise Unavailable(f"{url} closed the connection before it answered{hint}") from None
        except h11.ProtocolError:
            raise Unavailable(f"{url} is not a clippool node") from None
        if status == 101:
            return _Stream(self, http.transport, _version_of(fields.get(VERSION_HEADER, b"")))
        error = error_of(Answer(0, status, body))
        self.reached = isinstance(error, Unauthorized | Unavailable)
        if isinstance(error, Unauthorized):
            raise type(error)(f"{url} refused the token: {error}")
        if self.reached or status in GATEWAY_STATUSES:
            raise Unavailable(f"{url} cannot serve: {error}")
        if not fields.get(b"content-type", b"").startswith(b"application/problem+json"):
            raise _NoNode(f"{url} is not a clippool node: {error}")
        if self.address.prefix and path in str(error):  # the node itself got the prefix
            raise Unavailable(f"{url} has a path that no proxy removes: leave {self.address.prefix} out")
        self._leases.hear(fields.get(CLOCK_FIELD, b""))
        return PlainHttp(self.address, self.answered, self._leases)
